# Two reports concluded too much from an absence

An independent check of restores found both.

**How they showed.** A VM moved, a restore dropped the record of that, and the operator gave the destination up. The migration was then `aborted` for good, and `migration cancel` exited with 0, though the destination came back with the VM.
In the other case a VM's last copy died in quarantine as its host rebooted, and the report put the VM in `resolved_vms`.

**The causes.** A source called a forgotten migration aborted once no host was awaited, and a host that is given up is not awaited. A copy that had left quarantine was taken to have been revived or discarded.
That mistake was in two places: in the command, for a closed record, and in a new agent, for an open one. The second takes no restore.

**The fixes.** The registry says that every host has spoken only if the destination has, or has been deleted. A VM whose copy has gone is resolved only if it was revived or some host has it. Otherwise it is in `missing_vms`.

**What they cost.** A migration to a host that was given up stays `unconfirmed` until that host returns or is deleted, or its VMs are revived. If a later agent discards a copy while the VM's host is silent, the VM is listed as missing until that host answers.

**The tests.** `test_forgotten_migrations.py`, and `test_a_report_does_not_call_a_vm_resolved_that_has_died_in_quarantine`.
