# The source's agent owns a drain

## The problem

A drain was a script in the command line. It surveyed the host, ranked the neighbours, started migrations and then
decided by reading its own JSON. So the API could not split, the JSON changed shape with `--split`, and nothing went on
once a destination had failed. The shelf (fdb27b37) had grown five such scripts.

## What was chosen

An order goes to the agent, a pure plan gives legs, and each leg is an ordinary migration. Nothing in the protocol changed.

- **The first leg has the order's id.** A command that loses its agent's answer calls that id off in etcd, as it did for a
  migration, and an order whose first leg the registry refuses starts no other. So late orders need no new mechanism.
- **A cancel of any leg stops the order.** Operators and scripts know migrations' ids already. A `CancelDrain` would have
  been a second way to say the same.
- **The service is `Drains`, and not more calls of `Agent`.** Programs that follow the guide compile only `model.proto`
  and `agent.proto`, so a new import there would have broken their builds.
- **The order is not stored.** A new agent settles the legs and starts no more. To go on by itself after a restart, with
  neighbours and rules of unknown age, seemed worse than to report what has moved. A stored order would also come back
  after a reboot, when nobody wants it. Under a deadline the command gives it again, since the VMs may not outlive a wait.

## The site's view

| option | why it lost or won |
| --- | --- |
| Neighbours' figures come with every `Sync` | It costs 10,000 hosts something every 1.5 s, for what a few use in a day, and the figures are seconds old. |
| The command sends the figures of this moment, and admission corrects them | Chosen. A refusal or an admission says how much room there was, and the view takes that. |
| The agent asks the registry when it gets an order | Chosen for a caller of the API, who need then know no other host. |

Rules are still kept by the command, under its turns. An order carries each turn as a proviso, so a leg for a VM that
must stay apart is refused once the command has gone. That is safe, and it ends when the registry checks rules itself.

## Drains at once

Three drains of half-full hosts put two groups on one spare and left another empty, because each ranked the hosts before
any had reserved. A lock for the site would have made every drain wait for the slowest survey. Instead a leg carries the
least room for which its host is still the best choice, and is withdrawn before its first frame if admission finds less.
The bar is three quarters of what the runner-up offers, so near ties cost no second offer.

Hosts that one command drains take turns within their site, the fullest first, and each waits only for the admissions
of the one before.

## What went wrong

At first any leg that the registry would not open ended the order. So a short outage between two waves, or one VM whose
rule needed the command's turn, stranded all later VMs. Only the first leg needs that strictness.

## A roll gives the same order

A roll used to start each leg itself, because it stores a migration's id before that can begin
([a-roll-knows-its-migrations.md](a-roll-knows-its-migrations.md)). So it had a second loop of offers and refusals, and
could not move some VMs and save the rest. Now it stores the order's id. Whoever reads that must still be able to learn
what has begun, and to stop the rest, without the agent.

| option | why it lost or won |
| --- | --- |
| Each leg's record names its order | It finds the legs, but stops none. |
| The legs are numbered, and a watcher forestalls the next number | Legs open side by side, and a refused one is recorded late, so the watcher can forestall a gap while the agent goes on. |
| A leg's id is the order's plus a multiple of an odd number, and each later leg has the proviso that the order is not called off | Chosen. One write stops the order, and the source's listing then has all its legs. |

The command does the same before it says that a drain has aborted whose agent is silent. Before, a frozen agent could
thaw and go on to another neighbour after that word. It never calls off a deadline or a save.

The runner no longer knows the destination beforehand, so it notes a doubling with each neighbour that it offers, up to
twelve beyond those of its own forecast. A doubling that does not happen makes no mix.

## One fate

Nine places edited a migration's four lists of names, each with its own idea of which list outranks which, and two more
read them. They now note *evidence* for a VM: committed, lacking, in quarantine, resolved. `fate_of` weighs it, and the
lists follow. The source's own report notes evidence too, which is why that has moved from `registry` to `migration/evidence`.
What each place counts as evidence did not change, and neither did the ways in which they find a migration's state.

A destination whose commit had won showed its own address for a VM, which closed every connection until the takeover.
It now shows none, and the command asks the source.

The simulator then found a destination that called a committed migration aborted. The source's first dial had been held
up until a later one had carried the whole migration, and a first dial was always taken for a new offer. It is now
looked up among the commits like any other.

## A busy agent

The command's first question to the source had 1.5 s. On a starved machine that failed 82 of 2,000 drains, although the
registry heard each of those agents. Such an agent now gets as long as for work. To repeat the short question would never
hear one that always takes 2 s. A dead agent's port refuses at once, so only a slow failure is waited out, and a frozen
agent costs the few seconds until the registry stops hearing it. A slow neighbour is waited for only if no other will do.
The waves of 1,000 drains have not been run again.

## Rules at a shutdown

The order of a shutdown had the proviso that the fleet had never had a rule, since a host may not read rules or labels.

| option | why it lost or won |
| --- | --- |
| The last rule's deletion erases the edition | It helps no fleet that has rules. |
| The host learns all bindings of its site, and takes turns | It would learn other hosts' VMs, and could hold their turns. |
| The call `find_bound` gives the edition, and the host's own VMs that some rule selects | Chosen. Those are saved, which breaks no rule, and the others move. |

## What is left

- A shutdown knows no priorities, since `find_bound` gives only names. What is late is saved, so none is lost by that.
- The roll's runner still steps all sites in one write ([roll-waits.md](roll-waits.md)).
- The agent's `Service` and `AgentClient` are each still one class, though their files now have a job each.
- A plan does not know which hosts can run a QEMU guest. Admission refuses, and the drain goes on.
- A caller of the API gets `NOT_FOUND` for an order after a restart, and must ask for the legs that it has seen.
