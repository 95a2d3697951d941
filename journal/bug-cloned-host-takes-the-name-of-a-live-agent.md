# A clone took the name of a live agent

**Found by.** An independent check of operators' mistakes.

**How it showed.** A clone with the same address, on a network of its own, took the name at once, and the real agent exited.

**The cause.** The registry took the same address as proof that the last agent had gone.

**The fix.** A host's record names the kernel's boot and the network namespace, and an address is proof only within those. Any other agent waits until the last is missed, and gives up after a minute.

While the real agent is stopped, such a clone looks just like the host after a power cut, which must come back unaided. `/etc/machine-id` is copied with a disk and changes with a reinstallation, and only root can read the firmware's identifier.
But replies to the address reach the original, so a clone calls from another one. A member refuses such an agent if the host has VMs, and its last agent called from its own address (`src/registry/records/clones.h`).
A host whose calls never came from that address, as behind NAT, or that last registered with 0.1.0, has no such guard. Its outer address may change with any power cut.

**The cost.** A host that reboots before it has been missed waits those few seconds. One that loses power with VMs, and then reaches the members from another interface, needs an operator.

**The test.** `Namesake.GainsNothingByTheSameAddressInAnotherNetwork`. For a stopped agent, `clones_test.cc` and `test_a_clone_with_the_same_address_leaves_the_name_to_a_stopped_agent`.
