# A revival trusted what hosts remember (K77)

**Who found it.** An independent check of the registry. Its first fix was found wanting when the case was staged again.

**How it showed.** A VM went from `a` to `b` unseen by `a`, and on to `c`. The members lost their disks, and `c` was silent. A plain `vm revive` on `a` then ran the VM twice.
The first fix refused if one host had come with no memo and another with one. It missed a `b` with an old state folder, and an `a` that had lost its memo too.

**The cause.** "Every host that anybody remembers has reported" was taken for "no host runs it".

**The fix.** The rule of 0.1.0 is back. If the registry does not know why a copy was stopped, the other end of its commit must have its copy in quarantine too, or the operator must give `--force`. The guesses about wiped and given-up hosts are gone.

**What it cost.** After a restore, some revivals that were in fact safe need `--force`, as they did in 0.1.0.

**The test.** `test_no_hosts_memory_lets_a_copy_be_revived_that_etcd_has_forgotten`.
