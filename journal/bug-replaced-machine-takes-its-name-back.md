# A machine that had been replaced took its name back

**How it showed.** Independent testers deleted a host, gave its name to another machine, and let the first one return. It took the name, the rightful agent exited or could not start, its VMs were called `lost`
while they served, and `drain` called the host empty. They found four ways, none of which needs a forger.

| when | the cause |
| --- | --- |
| The first machine still had a VM, and its successor's agent was restarted or lost etcd. | An agent with any guest was not asked whether the host is another machine. The successor had also erased the tombstone of a VM that it never had, so that deleted VM came back. |
| etcd had been restored. | A takeover counted only if it was signed at a later revision, and the revision had gone back. |
| The successor ran dea13de. | Its record had no signature, and was taken for a forgery. |
| The deleter's certificate had expired or been revoked. There need be no successor. | The takeover's signature no longer counted, so the deleted host was `ready` again. |

The last three came with 2409efd, which [kept a forger from ending an agent](bug-forged-host-keys.md).

**The fix.** The host's record says which machine has the name, whoever has signed it. A name passes to another machine only as an agent starts, and by one rule, `confirm_machine`: the recorded address must be silent,
and the host must have nothing, or [a VM that this machine has](bug-new-address-and-a-lost-vm.md). A running agent takes its name back only while the record is the very one that it wrote. It also exits if another address has been given its own number, as can happen after a restore.

An agent that is refused, or has lost its name, obeys its tombstones before it exits. A machine that takes a name notes the tombstones that are there, in `hosts/HOST/inherited`, and its agents erase none of those unless they have had the VM.

**Tests.** `faults/test_replaced_machines.py`, `Namesake.GainsNothingByVmsOtherThanTheHosts`, and the last four of `TakeoverTest.*`. `OfTwoAgentsBetweenWhichAForgerComesTheEarlierEnds` now wants the earlier agent to end at once, and no longer after it has taken the name back.

**What it cost.**

- A forger who can write a host's record can again make its agent exit, or keep it from starting. The record of a true successor of dea13de has the same bytes, so both must be believed or neither, and data comes first.
  `test_nor_does_one_that_comes_with_a_forged_record` shows it, and is expected to fail.
- An agent again exits if a restore puts back the record of an earlier one. If that was on another machine and had VMs, the next needs `caravan host delete --force` first.
- An inherited tombstone stays in etcd for good if its VM is never seen again.

**What is left.** A successor of dea13de or 411e67d still erases the tombstones. The deleted VM then serves, unlisted, on a machine that cannot join for as long as its successor answers or has VMs.
If the successor is both empty and silent, the first machine may have the name, as any machine may.
