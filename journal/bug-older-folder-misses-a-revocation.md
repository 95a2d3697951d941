# A revocation went by what one copy of the folder knew

**How it showed.** An independent check of certificates revoked a name in an older copy while the registry was down, and the name's newest key still worked. That copy also neither asked nor named a host that had a new key.

**The cause.** The list named only the generations that the folder knew of, and the next. The folder chose the hosts to ask, and ended the sign of life of each that it took for revoked.
By reading, a folder also took only the first of several lists in etcd, and a member did not put back a list that was erased.

**The fix.** A certificate says when its key was made, and a renewal keeps that. Each revocation has a cutoff, which covers all of the name's keys up to then. The hosts come from the registry.
A member puts back whatever etcd's list loses, and a write to the list is void if the list has changed since its caller was admitted.

Time alone would have been simpler, but a key from a fast clock would escape it, so generations stay. To list some generations in advance would only have moved the limit.
The dates in the lists of 0.1.0 are no cutoffs, because a wrong clock of the past would then revoke keys that are in use. A reason code tells the two kinds of entry apart.

An independent check of that fix found three more ways. A key from an unpublished copy with a fast clock escaped a revocation that exited with 0. A repeat during an outage revoked the next generation in advance, and so a later key.
Both are mended by one rule: a revocation with the registry at hand closes a block of 1,024 generations, and one without it stays within its block. And a host that was revoked together with a person was neither told nor named, which it now is.

**The tests.** `test_revocation_holds.py` and `RevocationsTest`. The first also stages the cases that went through `etcd secure`: a revocation beside another, an interrupted one, a restore with an older folder, and another fleet's folder. The first three held already.

**What it cost.** `certs issue` waits for up to a second just after a revocation of that name. A key is still missed if the registry is down, the folder is out of date, and the clocks put the key after the revocation. The command then exits with 1, and its repeat covers the key.
