# Redirections outlived their loans

An independent check of 411e67d reported it.

Cases: `clients:a_source_without_an_agent_names_an_address_that_is_gone`, `clients:a_cut_link_sends_clients_to_and_fro` and `clients:a_frozen_source_agent_sends_clients_to_and_fro`.

**How it showed.** A source without an agent named the destination's address for ever, even once that could be another VM's. And when a loan lapsed, each host answered `MOVED` with the other's address, up to thousands of times.

**Cause.** The source's redirection lasted until its agent took it back. A destination that ended a loan by itself sent clients home at once, whether or not the source had heard.

**Fix.** Most of it comes from 09f7980.

- The source's guest stops redirecting by itself. Until leave, that is when the lease ends. After leave the destination may commit alone, so it is eight minutes after the destination last asked for a lease. An address stays unused for ten.
- The destination sends clients home when it is recalled, or when a heartbeat that followed its `Returned` has been answered. Failing both, it does so when every lease is over,
  unless it has sent all the digests that a leave needs: it cannot tell a lost leave from none. Then it only closes their connections.
  A source that has given leave sends clients on for minutes, so to send them home could send them round a circle. The VM answers at its old address within P4's deadline, and a client that knows only the new one fares as if the destination had died.

**Tests.** Every simulated client counts its redirections, and no longer sleeps between them. `Recall.AClientIsNotSentHomeBeforeTheSourceKnowsThatTheLoanIsOver`, the three tests after it,
`Stopped.ASourceWithoutAnAgent…` and `Stopped.AfterLeave…` force the cases. `test_clients.py` has its bound again, which e7cd761 and 80774d6 had loosened: one redirection, and two more for each recall.

**Cost.** A client waits where it used to be sent round. If a commit comes over seven minutes after the source last heard the destination, the old address answers `MOVED` for less than a minute, or not at all.
The control block has a new field, in which zero means no end, and an offer says whether guests commit each. A process that was started by 411e67d ignores the field, and so redirects as before until its VM has moved once.

**Checked.** An independent check read the fix and ran fresh seeds of the simulator over it, and found no way to break it.

## An old address closed early after a quarantine

An independent tester of the core found this. A cancel put the source's copies in quarantine, and the destination then came back and ran the VMs. The source killed its copies, so their addresses closed within the minute that is promised.
A copy in quarantine that redirects is now retired like any other that has moved. `Words.AnOldAddressRedirectsForAMinuteAfterItsQuarantineHasEnded` fails without that. It costs a small process for 75 s more.

## A destination named the source's address for ever

We found this by reading, and the simulator showed it. An arriving copy sends its clients home, and did so without end. If its agent was frozen or cut off, and the copy had leave or a `--resume-within` of over ten minutes,
that address could meanwhile have gone to another VM. The redirection now ends eight minutes after the source last answered, as the source's own does, and is renewed every second.
The test is `Stopped.ADestinationNamesTheSourceWhileItHearsItButNotUntilAnotherVmCanHaveTheAddress`. After that time a client that knows only the destination's address gets no answer there.
