# The demand for a proof kept a second copy running

**How it showed.** An independent tester of hosts and upgrades restored etcd while host `a` was cut off with a VM running, revived a spare copy on `b` with `--force`, and moved that to `c`. When `a` came back, both `a` and `c` acknowledged writes, in two cases.
In one, `a` could reach etcd but not `c`. In the other, the spare copy had arrived under the last release; a VM that had been deleted then came back too. Nobody forged anything. Both were regressions of 2409efd ([bug-second-copies.md](bug-second-copies.md#a-host-that-lied-could-stop-any-vm-that-had-moved)).
An independent tester of the operator's tools found an older one: if the restored etcd did not have the VM on the host that was passed over, a VM that was revived and then deleted came back with that host.

**Cause.** Since 2409efd a host stopped its copy only for one that proved that it knew the VM's secret. A true owner cannot do so if it is out of reach, or if an earlier agent has dropped the secret.
And a revival left its mark only for the host on the VM's record, which after a restore may be nobody.

**Why the two cannot both be had.** A proof in etcd would mend the first case, but not the second. A copy can lose its secret any number of moves after it has parted from the other copy, which never hears of that.
Its host then says exactly what a liar says. One of them must be believed or both disbelieved, and a quarantine loses nothing where two copies lose writes.

**Fix.** A copy never needs a proof in order to stop. A signed revival counts, so does the answer of any host that is asked, and so does the silence of an owner that shows signs of life, all as before 2409efd.
The secret now only adds to what is believed: it lets a claim count that nobody asked for. Besides, every revival now leaves a mark for all hosts, `vms-on/~/UID`, which stops any copy of an earlier epoch. That needs no link to the new owner, nor any record of the VM.

**Tests.** In `test_second_copies.py`: `test_a_second_copy_stops_when_its_record_names_a_host_that_lives[out-of-reach]`, `test_and_though_the_revival_is_that_of_an_earlier_release` and `test_and_though_etcd_has_forgotten_that_the_host_had_the_vm`. Each fails without the fix.

**Cost.** A host that lies can again have a VM put in quarantine. That is a known issue, and the last three tests of `test_forged_owners.py` are expected to fail.
A revival writes the new mark in place of the proof. It is never erased, and a host reads all such marks whenever etcd does not list one of its VMs. An agent of an earlier release neither writes nor reads it.
An agent of 2409efd or soon after still demands the proof, and so passes over the marks of later ones.

**What it does not mend.** `test_and_though_it_has_got_there` still failed. Its forger shows each host a list in which the VM is its own, so neither looks for a mark, and if they did the forger could erase it. Only a word between the hosts can end that, as one [now does](bug-second-copies.md#a-copy-that-had-moved-on-was-not-found).

**A limit that had been loosened.** 2409efd gave `test_a_second_copy_is_stopped_though_a_forger_hides_the_other_host_too` 60 s in which to stop the copy, where it had had 8 s. It has 8 s again.
