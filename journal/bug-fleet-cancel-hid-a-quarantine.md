# `fleet cancel` put VMs in quarantine and said nothing

An independent check of rolls found it at f4877fe.

**How it showed.** `fleet-cancel-quarantines-vms-and-says-nothing`.

**Cause.** A cancelling roll expects its drains to fail, and so dropped every error.

**Fix.** A move that leaves VMs in quarantine or missing ends with a code of its own. That fails its host even in a cancel, and the command exits with 1. A runner that has taken over finds the same of a migration that it did not begin.

**Cost.** None is known.

**Test.** `test_a_cancel_that_puts_vms_in_quarantine_fails_and_says_so`.
