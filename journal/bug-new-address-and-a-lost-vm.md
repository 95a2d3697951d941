# A host with a new address could not start if it had lost a VM

**How it showed.** An independent tester killed one of a host's two VMs, and restarted the agent at another IP address. It was refused as another machine, and advised `host delete --force`. That ended the healthy VM. It came with 8eaf5d1.

**Cause.** `confirm_machine` wanted every recorded VM to be running here, and its advice was written for a machine that has no guests.

**Fix.** One VM that is here with its recorded uid and epoch shows that this is the host's machine, since any move or revival changes the epoch. A copy that is lent counts too, but not one that was only arriving.
An agent that has any guest is no longer advised to delete the host.

**Tests.** `Namesake.IsNoneIfItHasOneOfTheHostsVmsAndHasLostAnother`. `Namesake.GainsNothingByVmsOtherThanTheHosts` had demanded the refusal of a machine that has one of two VMs. It now gives the machine another VM and a copy of another epoch, and checks the advice.

**Cost.** None. A machine whose guests are all unknown to etcd in their epochs, as may be after a restore, must still start once at its old address.

## A machine that had replaced the host

An independent tester found that this left no good way in for a machine that has replaced the host since the snapshot. The host was drained, deleted and replaced by a machine with another address, its VM came back, and etcd was restored.
The agent was told to start once at an address that it had never had. After `host delete --force` it started, but stopped the VM and put it in quarantine, from where `vm revive` brought it back with its data. That happened in 2 runs of 2, and dea13de starts at once.

**Cause.** `confirm_machine` wanted the recorded epoch exactly, and the VM had a later one.

**Fix.** A later epoch does not show that this is the host's machine, but it does show that the VM is not on the other one. So a machine is let in if it has every one of the host's VMs in a later epoch, and the host has no open migration.
etcd then knows of nothing that the other machine could have, and such a host's name already passes to any machine. The agent starts no copy by that: it records those that run already.

**Tests.** `Namesake.IsNoneIfItHasReplacedTheHostSinceTheSnapshot` and `test_a_successor_keeps_the_name_when_etcd_forgets_it`. `Namesake.GainsNothingByVmsOtherThanTheHosts` is unchanged.

**Cost.** None. If only some of the snapshot's VMs have come back, the machine is refused until the others' hosts have recorded them, or they have been deleted again.
