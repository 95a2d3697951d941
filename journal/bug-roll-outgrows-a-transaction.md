# A large roll outgrew etcd's transactions

**How it showed.** An independent review of large fleets saw a roll exit when 2,900 hosts changed in one step. Once a roll of 3,100 hosts was due to be forgotten, no roll could start. It was known as K26 and K27.

**The cause.** A step was one transaction, and so was the erasure.

**The fix.** Both are written in bounded parts. It came with [the refused work](refused-work.md).

**The tests.** `RollStore.ARollOfThousandsOfDeadHostsEndsAndIsForgotten` and `RollStore.ATakeoverMayInterruptThousandsOfHooks`.

**What it cost.** Nothing that we know of. It was not timed.
