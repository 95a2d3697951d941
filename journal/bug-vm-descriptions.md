# Two things that `vm list` said were untrue

**How it showed.** An independent tester of the clients found that a VM which was paused while it waited for memory went on "waiting for memory" on a host with room, and kept a critical alert on.
An independent tester of the core found that a VM in a round of `--commit each` was shown at its old address, and under an id that `migration cancel` refused.

**The causes.** The mark of waiting was cleared only for a VM that ran. The id was that of the round, by which the agent could not find the migration either.

**The fix.** A pause clears the mark, and the VM's faults set it again when it resumes. A VM is described under its migration's id.

**The tests.** `test_a_paused_guest_waits_for_no_memory` and `test_a_vm_in_a_round_is_shown_under_its_migrations_id` fail without it.

**What it cost.** Nothing.
