# Removing the package kept a member of etcd from starting again

**How it showed.** An independent check of the package removed it from a member, with no warning. etcd failed for good at its next start (`found:removed-package-keeps-etcd-from-starting`).

**The cause.** The member was started through a program of the package. An upgrade from 0.1.0 took that program away in the same way.

**The fix.** The prerm refuses while `caravan-etcd` is active or enabled, and the preinst while a drop-in of `etcd.service` names the old guard.

**The tests.** `test_a_member_runs_in_its_unit_and_keeps_the_package_from_being_removed` and `test_an_upgrade_shelters_the_vms_of_the_release_and_strands_no_member` both failed without it.

**What it cost.** A removal from a member takes one more command.
