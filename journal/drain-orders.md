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
  neighbours and rules of unknown age, seemed worse than to report what has moved.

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

## What is left

- `plan/fate.h` sums up a drain for the command, the API and a roll. But a single migration's end is still judged in
  `migration/report.cc`, `registry/records/account.cc`, `recovered_status.cc`, `forgotten_migration.cc` and
  `control/client/migrations.cc`, by editing lists of names.
- A roll shares the plan, but starts each leg itself, and so has a second, smaller loop.
- A plan does not know which hosts can run a QEMU guest. Admission refuses, and the drain goes on.
- A source cannot tell whether a silent destination's commit has won, and now says only that it has had no answer from
  etcd. Meanwhile `vm show` still gives the destination's address, which closes every connection.
