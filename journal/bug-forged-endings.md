# Whoever could write to etcd could end any VM

An independent check of 411e67d reported it.

Cases: `security:viewer_ends_a_vm`, `security:revoked_operator_ends_a_vm`, `security:host_turns_a_deletion_against_another_vm` and
`security:third_host_ends_a_migrations_vms`.

## How it showed

A viewer or a revoked operator wrote a tombstone in a nested transaction, and the VM was ended. A host gave its own VM's record the uid of another, and an
operator's deletion of the one ended the other. A third host wrote a commit and a list of arrivals, erased the VMs' entries in the index, and both hosts ended their copies.

Going through every place where an agent ends a copy found more. A forged word made the source free its copy. A forged abort made the destination end its copies
while the source was dead. By reading, a record that was missing when the source took a VM back ended that VM too, and a restarted agent took the name of its peer from etcd.

## The cause

Agents believed whatever etcd held, matched tombstones by uid alone, and took the absence of a key for an operator's order.

## The fix

Nothing that is read from etcd ends a copy unless somebody entitled to order that has signed it. `registry/signatures.h` lists the four orders: the tombstone,
the word, the revival and the abort. Without a signature, a copy at rest runs on, and one in mid-commit goes into quarantine at most. Each copy notes the two ends of its
migration in its metadata, and a record that names others counts as forgotten.

## The tests

Five of the six tests of `test_forged_endings.py` fail at 411e67d. The sixth shows that a real tombstone still works. `SignaturesTest.*` tries each signer and each replay, and
`Forgery.*` has the protocol's new rules. The simulator and the exploration have no keys and no forger, so they do not reach those rules.

## What it cost

- **Format.** A tombstone has a signature after its name, and `records::Word` has a new field. `migrations/ID/aborted` and `migrations/ID/revived/VM` are new keys. A signature
  takes under 700 bytes. A tombstone now stays for at least 15 s. Two new fields of a guest's metadata lie in what was padding, and zero means "as before".
- **An upgrade at rest.** A new agent obeys an unsigned tombstone once: at its first look, for a guest that an earlier agent left, and only if the VM's record has gone.
  So a VM that was deleted while its host was down stays deleted, and a tombstone that was forged before that look does what it did at 411e67d. After that,
  `vm delete --force` by an earlier command line ends nothing, and the VM is recorded again. An earlier agent obeys the new tombstones.
- **An upgrade in mid-commit.** Copies that an earlier agent left are settled without signatures, as their peer knows none. In a migration that a new agent began
  with an earlier one, the word over the link is enough. If it is missed, the unsigned one in etcd leaves the copies in quarantine for `vm discard`.
- **Availability.** A forger can still stop a VM in mid-commit, until an operator revives it. A copy in quarantine is no longer freed by itself if its VM has moved on to a
  third host, or if its agent was down for as long as the tombstone stayed. A VM that was deleted with `--force` comes back if the signer's certificate has expired or been
  revoked before its host returns, which has since been [mended](bug-deletion-outlives-its-signer.md).

## Two more, mended later

A source that read a forged abort told the destination over the link that it had aborted, and the destination then ended its copies. That lost a VM whose process on the source had died
and could not be replaced. A source that has lost a VM now says only `Failing` after an abort that is not signed, so the destination keeps its copies in quarantine
(`Forgery.ASourceThatHasLostAGuestDoesNotRepeatASuspectAbort`). An independent check staged it with real processes: the VM was lost before, and can be revived now.

A forged word made `vm revive` refuse. It now heeds only a signed one, so `test_a_forged_word_does_not_end_the_sources_copy` no longer erases the forgery first.
The cost is that `vm revive --force` does not heed the word of an agent of 411e67d, as it did not then.

An independent check read the fix and ran forgeries against it with real processes. It found [six more ways](bug-real-signatures-misused.md). It also deleted 1,000 VMs with the longest names at once, and their tombstones fitted one request.
