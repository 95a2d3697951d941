# During a recovery, commands said that a host does not exist

**How it showed.** After the members had started empty, `drain --to` exited with code 2 and "no host is named" until that host had rejoined.

**The cause.** Commands concluded that from a missing record, while hosts were awaited.

**The fix.** `Client::host` names the awaited hosts instead, as the search for a VM does, and the exit code is 1.

**The test.** `test_a_host_that_the_registry_has_forgotten_is_not_said_not_to_exist`.

**What it cost.** A mistyped name gets the same answer during a recovery.
