# The example exited with 0 while no VM ran

An independent check of clients found it at f4877fe.

**How it showed.** `example-drain-exits-0`: the destination rebooted just after its list, and the only copies were in quarantine on the source.

**Cause.** It looked only at `state`.

**Fix.** It fails for VMs that are in quarantine, resolved or missing, and then asks `CheckEmpty`.

**Cost.** It needs an agent of this release.

**Test.** `test_the_example_fails_if_the_only_copies_stay_in_quarantine`.
