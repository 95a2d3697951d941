# `host delete` destroyed more than it had shown

**Who found it.** An independent check of the operator's tools.

**How it showed.** A forced deletion stood still after its first write. The host came back and was drained to, and the command then deleted those VMs. In a second case the way to etcd broke halfway, the error named nothing, and the host's agent later ended its VMs.
A later check found a third: the host came back, took a VM and lost etcd, all while the command waited for it to be missed.

**The cause.** The deletion seized the name, looked again, and then made several writes, of which the tombstones had no condition.

**The fix.** It looks once, and makes one write (`src/registry/records/host_removal.h`) that takes the name and removes the VMs, the templates and the record. That write is void if the host is alive, or has changed since the command began. If it gets no answer, the error names the VMs.
Migrations are closed afterwards, and only while no agent has taken the name again.

**What it cost.** A host with over 1,000 VMs and templates still takes several writes, each under the same conditions. A deletion fails, and must be run again, if the host changes while it looks.

**The tests.** `host_removal_test.cc`, and `test_host_deletion.py`.
