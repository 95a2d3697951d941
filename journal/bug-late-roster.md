# A host's older report landed last

**How it showed.** An independent check slowed one path to the registry for 4 s. `vm list --published` then called a running VM paused for minutes (`late-write-lists-a-running-vm-as-paused`).

**The cause.** The call that publishes a roster had no fence. Nor had the one that records the end of a migration with copies in quarantine.

**The fix.** Each is void if its key has been written since it was sent. A host's figures need none, since every heartbeat carries them.

**The tests.** `Calls.ALateRosterDoesNotReplaceTheNext` and `Calls.ALateEndingDoesNotReplaceTheNext`.

**What it cost.** Those calls read through etcd's log, and are sent again if a copy of them was first.
