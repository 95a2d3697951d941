# A clone took the name of a live agent

**Found by.** An independent check of operators' mistakes.

**How it showed.** A clone with the same address, on a network of its own, took the name at once, and the real agent exited.

**The cause.** The registry took the same address as proof that the last agent had gone.

**The fix.** A host's record names the kernel's boot and the network namespace, and an address is proof only within those. Any other agent waits until the last is missed, and gives up after a minute.

While the real agent is stopped, such a clone still gets the name. It looks just like the host after a power cut, which must come back unaided. `/etc/machine-id` is copied with a disk and changes with a reinstallation, and only root can read the firmware's identifier.

**The cost.** A host that reboots before it has been missed waits those few seconds.

**The test.** `Namesake.GainsNothingByTheSameAddressInAnotherNetwork`. What is left is expected to fail in `faults/test_replaced_machines.py`.
