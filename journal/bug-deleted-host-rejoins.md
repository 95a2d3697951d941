# A deleted host came back and took VMs

**How it showed.** An independent check of Caravan as operators run it cordoned a host for bad RAM and deleted it. Its unit restarted the agent, which joined as `ready` (`field:deleted-host-rejoins`). It was known as K40.

**The cause.** The cordon was erased with the host.

**The fix.** A deleted host's name stays cordoned. It came with [the refused work](refused-work.md).

**The test.** `test_a_deleted_host_returns_cordoned_and_no_roll_lifts_that`.

**What it cost.** A machine that takes the name needs `host uncordon`.
