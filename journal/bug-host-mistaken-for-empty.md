# An agent that looked in the wrong place called its host empty

**How it showed.** In `restarts:namesake_takes_a_host_that_is_cut_off_from_etcd` another machine took the name of a host that had lost etcd. In `guests:host_without_its_token_is_called_empty`
both copies of the token were lost. Each time `drain` said that the host could be switched off while its VM served.

**The cause.** Any machine could take a name whose lease had lapsed, and a token that was lost was replaced by a random one, which finds nothing.

**The fix.** An agent that has found no guest, and whose machine lacks the address of the host's last agent, is refused while that address answers. If it is silent, the agent is refused when the host has VMs or open
migrations, unless its state folder has the token. A new token follows from the host's name, its authority and the path of its state folder, so it comes out the same again.

A host keeps a random token that 411e67d gave it, so for such a host the second case remains. So does a machine that has a copy of the state folder and cannot reach the true host.

**Tests.** `Namesake.*`, which tests a check that did not exist, and `test_vms_are_found_when_both_copies_of_the_token_are_lost`.
`test_etcd_overrules_a_state_folder_from_an_earlier_life` now moves the state folder to another path to get its second token, since at the same path the first VM is simply adopted. Its assertions are the same.

**What it cost.** A machine that replaces a dead host under another address needs `caravan host delete --force` first, if that host had VMs.
