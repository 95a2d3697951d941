# An agent that looked in the wrong place called its host empty

An independent check of 411e67d reported it.

**How it showed.** In `restarts:namesake_takes_a_host_that_is_cut_off_from_etcd` another machine took the name of a host that had lost etcd. In `guests:host_without_its_token_is_called_empty`
both copies of the token were lost. Each time `drain` said that the host could be switched off while its VM served.

**The cause.** Any machine could take a name whose lease had lapsed, and a token that was lost was replaced by a random one, which finds nothing.

**The fix.** An agent that has found no guest, and whose machine lacks the address of the host's last agent, is refused while that address answers. If it is silent, the agent is refused when the host has VMs or open
migrations. A new token follows from the host's name, its authority, its network namespace and the path of its state folder, so it comes out the same again.
A random token of 411e67d is read from the command line of a guest whose log is in the state folder, or was until that was deleted.

**Tests.** `Namesake.*`, which tests a check that did not exist, and `test_vms_are_found_when_both_copies_of_the_token_are_lost`.
`test_etcd_overrules_a_state_folder_from_an_earlier_life` now moves the state folder to another path to get its second token, since at the same path the first VM is simply adopted. Its assertions are the same.

**What it cost.** A machine that replaces a dead host under another address, or that reboots into another, needs `caravan host delete --force` first, if that host had VMs.

**An independent check** found three holes in the first fix, which are mended. A copy of the state folder let a namesake in, and nothing tells such a copy from a host that has rebooted into another address
(`Namesake.GainsNothingByACopyOfTheStateFolder`). A token of 411e67d was not found again (`test_so_are_those_of_a_host_whose_token_an_earlier_version_chose`, and a run with 411e67d's own guest).
And containers of two clusters without certificates, with one host name and one path, got the same token, and so the same claim (`Token.DiffersBetweenContainersThatAgreeInAllElse`).
It read the changed test, and found it as strict as before.

## With another state folder

We knew of this, as what the first fix had left open.

**How it showed.** With a state folder at another path, a host that had lost its token was still called empty. So was one whose agent was started in other namespaces of users and processes, with another folder.

**The cause.** All that led to the guests was the token, the folder or the user namespace, and an agent can lose each of them.

**The fix.** A host's agent and guests must share a network, so the claim's bytes are now locked in the file of the network namespace too. There each guest also locks a byte that stands for its token, in two ranges
that an agent can always work out (`claim.h`): one from the host's name, authority and address, and one from its name, authority and etcd. An agent without a token takes that of the guests which hold these locks,
and so does one to which a restored etcd gives an earlier token that finds nothing. If it cannot see them, it does not start. The locks end with the guests, so no crash or reboot keeps an agent out, and a namesake in another cluster has other ranges.
Guests of 411e67d hold no lock. An agent without a token does not start while one of those has its host's name and IP address and no agent. It names the token, which the operator can put in the state folder.
In another namespace of processes such a guest shows only by its port. So an agent that has found no guest, and whose folder does not show a later agent than 411e67d, does not start while something that it cannot see listens at the address of one of the host's VMs.

**Tests.** `test_lost_token.py`. All but the test of the namesake fail at dea13de. `test_etcd_overrules_a_state_folder_from_an_earlier_life` now also changes the address and the spelling of etcd's URL to get its second token. Its assertions are the same.

**What it cost.** A guest has one more descriptor and three more locks. A new host can be kept waiting by an abandoned guest of 411e67d that is another cluster's.

**An independent tester** found two ways round this, in each of which the host was called empty. The marks were made from the text of the authority's certificate, which `certs renew --authority` changes.
They are now made from its public key. And an agent whose token from etcd found nothing looked further only if it saw marks, which VMs of dea13de and 411e67d do not bear. It now always does, and so finds them by their log, or does not start.
The case `authority` of `test_a_host_that_has_lost_a_token_which_it_cannot_work_out_keeps_its_vms`, and `test_an_agent_does_not_start_beside_an_old_vm_that_may_be_its_own`, fail at cf8aa36.
The cost is two more looks through `/proc` as an empty host starts, and that another cluster's abandoned old guest can keep any empty host of its name and IP address waiting.

**What cannot be mended.** An agent that has lost the token twice over, and has another folder, another address and another etcd as well, has nothing in common with its host that a host of another cluster might not have.

## With a new name as well

**How it showed.** A host that got a new name, state folder and address at once was called empty while its older VMs ran. We had taken that for a limit of the design,
since by every sign it is a second host on the machine. But the question is whether the machine may be switched off, and it may not, whoever's VMs those are.

**The options.**

- Refuse a drain while any other host has VMs on the machine. Every trial cluster and benchmark has several hosts on one.
- Refuse it while such VMs have no agent. In a trial cluster, one host's dead agent would then fail the drains of all the others.
- Do that only for hosts that do not listen on loopback, where real ones never do. We chose this.

**The fix.** A guest already bore a mark of its fleet and its address. It now bears one of its fleet alone, unless its host is on loopback. That is one more lock for each cohort of 64 guests.
VMs that 0.2.0 started lack it until they move. The test is `test_nor_is_one_that_has_a_new_address_as_well`, which fails at 004da969.
The test that was expected to fail had its hosts on loopback, and went.
