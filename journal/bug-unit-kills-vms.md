# Masking the agent's unit killed every VM

**How it showed.** An independent check of the package ran `systemctl mask --now caravan-agent` under a real systemd, and none of three VMs served afterwards (`found:masking-the-unit-kills-every-vm`).
By reading, `systemctl kill caravan-agent` did the same.

**The cause.** The VMs were in the agent's cgroup, and only `KillMode=process` in the unit's file spared them. A masked unit has no file, and `systemctl kill` does not heed that line.

**The options.** They were weighed, and only the last was built.

| option | verdict |
| --- | --- |
| Put `KillMode=` in a drop-in, which a masked unit keeps. | It leaves `systemctl kill`. It is there all the same, with the stop's timeout, for a VM that has only just started and for cgroup v1. |
| A scope for each VM, as libvirt has. | The agent would need rights over systemd. |
| A second service with a delegated cgroup. | It needs a process that only sleeps, and its own file can be masked or removed, which moves the bug there. |
| **A slice beside the unit, into which each VM moves itself.** | A slice needs no file, and stopping one signals nobody. systemd means slices to hold only other units, but leaves processes in one alone. |

**The fix.** `caravan-guest` enters `$CARAVAN_VM_CGROUP` before it does anything else. So the agent waits for no move, and the signal forwarder's witnesses are born outside the unit.
Before each start, the unit runs `open-vm-cgroup` as root, which grants that right and moves the VMs that release 0.1.0 left in the old cgroup.

**The tests.** `test_vms_outlive_all_that_is_done_to_the_unit_and_the_package` failed at the masking without it. `test_an_upgrade_shelters_the_vms_of_the_release_and_strands_no_member` covers the older VMs.

**What it cost.** Each VM's start has one move between cgroups, which was not timed. Limits that an operator had set on the unit no longer bind the VMs, and belong on `caravan.slice`.
