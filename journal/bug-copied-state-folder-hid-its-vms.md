# A copied state folder hid its VMs from a renamed host

An independent check of earlier fixes found it.

**How it showed.** The folder was replaced by a copy, and the host was renamed. Its drain called it empty beside two VMs.

**Cause.** A VM was known only by its lock and its log, which stay with the old folder.

**Fix.** A VM in this network also belongs to a folder that has its token.

**Cost.** A copy of a folder cannot serve another host beside the original's VMs.

**Test.** `test_a_host_is_renamed_only_once_its_vms_have_left[copied]`.
