# Slowing lent guests

## The problem

A reply waits for every page ahead of its checkpoint. heavy.toml writes 28 times what the link
carries, so something must bound the *debt*: pages written and not yet acknowledged.

## The choice

One credit line for all guests, worth the stall budget at the link's rate. Each guest may owe half of
what is left, or an equal share if that is more. That is how a switch shares its buffer among ports.
Equal fixed shares would give each of 40 guests about 7 pages, and slow a guest that writes 2,500 a
second on an idle link.

The credit adapts, since the way back may be slower than the way there. What to adapt to was wrong
three times.

| the credit shrinks when | result |
| --- | --- |
| a checkpoint takes long from **being taken** to its acknowledgement | Checkpoints are taken only when the socket has room, so that time is always short. The credit grew without limit: stalls of 616 ms (uniform) and 645 ms (heavy). |
| it takes over a round trip plus 17 ms from **falling due** (b0cf144) | 7 ms and 38 ms. But at 0.1% loss most checkpoints wait a second round trip for a lost packet, so the credit collapsed: work kept 73%. |
| the same, allowing 2.5 round trips (3d04afc) | 98% there. But at 25 Gbit/s the delay came from the agent's lock; less credit did not shorten it, and it fell from 7,195 pages to 132: work kept 53 to 69%. |
| **it waits in line for the link** (f06ed38) | 99.9% at 25 Gbit/s, together with [fast-links.md](fast-links.md). |

The lesson: react only to the delay that the thing being rationed can cause.

That rule still let a checkpoint wait in line for a round trip plus 10 ms, though the round trip is no
part of that wait. At 400 Mbit/s, 30 ms and 0.1% loss, scale 1/32, two runs each:

| the credit shrinks when | lumenfield: worst stall, ms | 500 guests: worst stall | their least work, % |
| --- | --- | --- | --- |
| a wait is over a round trip plus 10 ms | 147, 150 | 189, 203 | 92.5, 92.7 |
| a wait is over 10 ms (6930488) | 118, 128 | 164, 173 | 84.3, 84.5 |
| **the shortest wait in a round trip is over 10 ms** | 144, 151 | 178, 182 | 91.7, 92.7 |

We took the second at first, having tried only lumenfield, where it costs nothing. But a line also forms
behind each lost packet, and clears by itself. The third tells that from a standing line, as CoDel does.

## The size of a message

At 300 Mbit/s the stall was 57 ms, with a credit worth only 17. A trace showed messages of 128 pages,
which take that link 15 ms each. A message is acknowledged whole, and meanwhile the guests run up the next.
It is now an eighth of the credit, from 16 to 128 pages.

| worst stall, ms (least work kept, %) | 100 Mbit/s | 200 | 300 |
| --- | --- | --- | --- |
| 128 pages | 72 (73.8) | 60 (97.9) | 59 (97.9) |
| **an eighth of the credit** | 61 (72.4) | 31 (97.6) | 31 (97.3) |

That broke `--max-stall 10ms` at 1 Gbit/s, where the least work fell from 99% to 87%. The lane paused for
a millisecond after any small message, so 16 pages at a time were half of the link. It now pauses only if the
message was not full, and the work is 99% again.
