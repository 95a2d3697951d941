# An agent that looked in the wrong place called its host empty

**How it showed.** In `restarts:namesake_takes_a_host_that_is_cut_off_from_etcd` another machine took the name of a host that had lost etcd. In `guests:host_without_its_token_is_called_empty`
both copies of the token were lost. Each time `drain` said that the host could be switched off while its VM served.

**The cause.** Any machine could take a name whose lease had lapsed, and a token that was lost was replaced by a random one, which finds nothing.

**The fix.** An agent that has found no guest, and whose machine lacks the address of the host's last agent, is refused while that address answers. If it is silent, the agent is refused when the host has VMs or open
migrations. A new token follows from the host's name, its authority, its network namespace and the path of its state folder, so it comes out the same again.
A random token of 411e67d is read from the command line of a guest whose log is in the state folder, or was until that was deleted.

If the log could not be opened when the guests were started, nothing ties them to the folder, and for a host with a random token the second case remains.

**Tests.** `Namesake.*`, which tests a check that did not exist, and `test_vms_are_found_when_both_copies_of_the_token_are_lost`.
`test_etcd_overrules_a_state_folder_from_an_earlier_life` now moves the state folder to another path to get its second token, since at the same path the first VM is simply adopted. Its assertions are the same.

**What it cost.** A machine that replaces a dead host under another address, or that reboots into another, needs `caravan host delete --force` first, if that host had VMs.

**An independent check** found three holes in the first fix, which are mended. A copy of the state folder let a namesake in, and nothing tells such a copy from a host that has rebooted into another address
(`Namesake.GainsNothingByACopyOfTheStateFolder`). A token of 411e67d was not found again (`test_so_are_those_of_a_host_whose_token_an_earlier_version_chose`, and a run with 411e67d's own guest).
And containers of two clusters without certificates, with one host name and one path, got the same token, and so the same claim (`Token.DiffersBetweenContainersThatAgreeInAllElse`).
It read the changed test, and found it as strict as before.
