# Members that started together answered from old disks (K78)

**Who found it.** The authors of the registry, who left it as a known issue.

**How it showed.** If all members came back with old or empty disks, they answered at once. `vm list` left VMs out, and a destination could commit a migration whose source had seen it aborted, until a host called whose stamp was later.
An idle host also never saw a later stamp, since heartbeats that a member answered from memory had none. So it could not prove the loss of an operator's writes.

**The cause.** Nothing on the members' disks can show that all of them are old. One old member alone was already held back by the guard.

**The fix.** A member that starts while no majority works holds a *roll call* (`src/registry/recovery/roll_call.h`). For 3 s it lets hosts rejoin and beat, and holds every other call. It ends sooner once each host that was alive has shown a sound stamp, or a recovery has begun.
Answers from memory now carry a stamp, and an agent without the registry pauses for at most 1 s, where it was 2 s.

| other options | why not |
| --- | --- |
| Begin a recovery at every such start. | One dead host would then keep the fleet from making VMs after each power cut, until an operator gave it up. It would drop every open migration too. |
| Keep the roll call in etcd, so that three members can end it early. | It costs a write for each host, and would save under 2 s after an outage. |

**What it cost.** After an outage of the majority, commands and commits wait up to 3 s longer.

**If every host is silent for those 3 s,** the data stays *unconfirmed* until one that was alive in it has shown a sound stamp, or any that it knows if none was. One is enough, since every live host has heard of nearly the last write.
Meanwhile `host delete` needs `--force`, and `vm list` says that it may lack VMs. Whatever else destroys or makes something needs an agent, whose first call proves the loss. That costs one write at such a start.

**What cannot be mended.** Members that all have empty disks know of no host, and so are a new fleet until one calls. And a witness whose own disk is as old confirms old data. In both cases nothing that runs knows better.

**The tests.** `roll_call_test.cc`, `test_old_disks_call_no_host_empty_while_every_host_is_silent`, `PresenceTest.AnIdleHostHearsHowFarTheRegistryHasCome`, and `test_members_that_start_together_give_the_hosts_time_to_object`.
