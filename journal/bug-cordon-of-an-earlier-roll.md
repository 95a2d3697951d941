# A roll left an earlier roll's cordon on a host that it had serviced

**How it showed.** A hook with a typo failed on the spare, and the roll was cancelled. The next roll serviced the spare and left it cordoned. So it moved VMs twice, and ended as `done` with a host out of service.
An independent tester of the operator's tools found it.

**The cause.** A roll lifted only a cordon in its own name, and wrote its own only where there was none.

**The fix.** When a host has been serviced and has returned, the roll lifts any cordon that is only a roll's. It does not take that cordon over when the drain begins, because a failed drain would then put a half-serviced host back into service.

**The test.** `RollStore.AnEarlierRollsCordonIsLiftedOnceTheHostIsServicedAndNoSooner`, and `test_a_spare_that_an_earlier_roll_left_cordoned_is_a_spare_once_serviced`, which covers the runner's plan and the forecast.

**What it cost.** A roll reads one more key for each host. To keep such a host out of service, cordon it yourself.
