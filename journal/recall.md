# Recall, short leases, and migrations that outlive their links

## The problem

At e3a8a32 a loan could end only with its whole migration, and a migration ended with its first
connection. So a cut of 2 s threw a drain away, a lent guest was silent for 3 s before it came home, and a
way back that only trickled kept guests silent for as long as it lasted. The lease had to be long,
because its end was so costly. 53cd466 changes all three together.

## What a recalled guest leaves behind

The destination's copy has writes that the source never saw. We weighed three ways to be rid of them,
and built the last.

- **Drop the copy, and send the guest again.** It is simple, but a late cut would cost most of the drain.
- **Keep an undo log on the destination.** It copies every page before its first write, on every loan,
  for the sake of the rare one that fails.
- **Name the pages.** The destination already knows which checkpoints have had no receipt. `Returned`
  lists their pages, and the source treats them as stale. A loan that works pays nothing.

The price is that such a page comes back as a private one, even if the guest never writes it at home.

Loans are numbered, so that nothing from an earlier one counts. Each has a whole audit of its own. That
hashes the guest again, but needs no argument about which earlier hashes still hold.

## What was lost with a link

The destination could send a bitmap of the pages that it has, but it cannot know which of them are
out of date, since the word that says so may be what was lost. Frames and stale lists already had
stamps, so maps got them too. The source keeps what each stamp said until a heartbeat shows that it has
landed. The destination's first word on a new link names the stamps that it has.

## How long a lease is

It is 400 ms plus twice the slowest recent round trip. We first meant to derive it from the link's rate,
but a small drain never loads its link, and would have got the longest lease on the fastest path. The
round trip under load shows queues, losses and busy hosts alike. It is capped at 600 ms plus twenty of
the shortest round trips, or one hiccup would stretch the next cut past a second, and at 1.5 s.

A lease shows only that the control lane works. So the destination also returns a guest that has waited
a lease for a page or a receipt. That retired the reports of each stream's silence in every heartbeat.

The cost is that a host which stands still for half a second now recalls its guests, and their clients'
connections are closed. Before, they would only have waited.

## What the checks found

| found by | what was wrong | what holds now |
| --- | --- | --- |
| exploration | A guest was lent on a new link before any lease had been granted over it, and came straight back. | A handover needs a grant on the present link. |
| exploration | With `--commit each`, a leave that came while the last round was still being confirmed was declined, again and again. | It waits its turn. |
| a seed | With only the way there cut, requests for leases still arrived. The source went on granting them, and lent guest after guest into nothing. | A lease counts from when both ways last worked. |
| a seed | A confirmation was lost with its link. The destination's last word came first on the next, and the source ran a guest that had moved. | The confirmation is repeated before anything else. |
| a seed | The source crashed and a guest died on the destination, which gave the whole group back because the link had not yet been found dead. | Only the source takes a group back. If the link fails first, the survivors stay. |
| a seed | New links that never carried an answer put the end of a suspension off for ever. | It counts from the last answer on any link. |
| a scripted test | No wave was formed while no guest could be handed over, so the copy stood still while etcd was away. | The copy goes on. |

We also first sent clients to the destination at the handover, as before. If the handover was lost, they
waited there for a guest that never came. They now wait at home until the destination says that it runs
the guest, which adds half a round trip to the stall.

[figures.md](figures.md#ebef43e-against-e3a8a32) has the figures.
