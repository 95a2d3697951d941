# Members' disks from before the upgrade passed for current

**Who found it.** An independent check of the upgrade.

**How it showed.** An upgraded fleet's members came back with the disks that they had under 0.1.0, and were upgraded again. A replaced template lost its name, and a migration that had long ended was open again and held the recovery up.

**The cause.** An upgrade trusts its data, and its generation began later than the hosts' stamps, so those proved no loss.

**The fix.** An upgrade begins a fleet's first generation. So a sealed stamp of any other proves that the data is old, and a recovery begins.

**What it cost.** A fleet that goes back to 0.1.0 and is upgraded again gets that recovery too, which drops its open migrations and rolls. The guide says to end those first.

**The test.** `Stamps.ProveALossToMembersWhoseDisksAreFromBeforeTheUpgrade`.
