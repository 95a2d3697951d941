# `fleet resume` ended a roll as `done` without its refill

**How it showed.** An independent tester crashed the host that was being refilled, and resumed the roll while that was still down. The roll tried nothing, ended as `done`, and could not be resumed again. The VMs stayed doubled up.

**Cause.** A roll was incomplete only if a refill was marked as failed. A resumption clears that mark, and without a spare no refill begins that could set it again.

**Fix.** A roll is `incomplete` for as long as any VMs wait for a refill, whatever the reason.

**Test.** `RollTest.IsNotDoneWhileTheHostToRefillIsDown`.

**Cost.** A roll that has doubled VMs up, and whose only empty host is cordoned or has been deleted, now ends as `incomplete` with exit code 1. That does not keep another roll from starting.
