# A list of revocations that could not be read was taken as empty

**How it showed.** An independent check of certificates copied `ca.crl` to hosts under a closed umask, and cut short. The revoked operator still dumped VMs. Its script later passed by accident, while the code was unchanged.

**The cause.** Every reader took a failed read or parse for no text.

**The fix.** `Revocations::read` gives nothing only for a file that is absent. A keyring warns of any other failure, and a host with no earlier list admits only members. A registry with no list does not lift that, since the file may be a revocation that never reached it.
A whole list of another authority only warns, or a new authority would close every host. Our first fix missed that an agent's own copy is empty after a new authority, which an independent check found. A host that cannot keep the list on its disk has not confirmed it.

**The tests.** `test_an_agent_whose_only_list_is_cut_short_admits_nobody_until_etcd_has_one`, `test_a_host_that_cannot_keep_the_list_has_not_confirmed_it` and `CredentialsTest`.

**What it cost.** Such a host takes no commands until it has a list. Calls and migrations that are under way go on, since a copy may only be half done.
