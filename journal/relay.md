# The order of pages and guests

## The problem

Pre-copy sends a page again if it is written between its copy and the handover. With 40 guests that
is 20,000 writes a second against a link of 29,100 pages.

## What was built

All modes are one planner over *waves* (b0cf144). Lumenfield at 1/32, 1 Gbit/s, TLS:

| design | over floor | worst stall | least work kept |
| --- | --- | --- | --- |
| pre-copy, coldest first | 1.18 | 15 ms | 100% |
| post-copy | 1.016 | 16 ms | 67% |
| **relay** | 1.03 | 7 ms | 100% |
| relay with `--commit each` (lineage at 1/64; plain relay at 1/16 took 1.04) | 1.05 | 7 ms | 99.9% |

Post-copy is at the floor but its guests crawl. Relay it is, unless the guests write less than 2% of
the link: then pre-copy costs next to nothing and spares clients the held replies.

Heat is the number of 10 ms harvests that found a page dirty. The model hoped for 1.07 from a perfect
coldest-first order; measured heat gave 1.18, as the model's plain pre-copy does. The likely reason is
that at this scale most pages are written once or not at all in a whole drain, so their heat says
little.

## Where relay's 3% goes

- **Splits, 1.3 to 1.7%.** A frame that a guest splits while it waits is one more to send. So the
  next guest is the one that splits most for its size.
- **Resends within a wave, up to 0.9%.** A wave that is wasting more than 0.8% of the link is handed
  over before it has converged, and the rest is pushed hottest first. A guest may run so for 3.5% of
  the drain, which bounds what it can lose. With five large bursty guests that took 1.10 to 1.09 and
  their least work from 99.7% to 98.6%. That case stays above 1.05: each guest is a third of the
  drain, and neither resends nor crawling are small.
- **Headers 0.3%,** and about 0.15 s to start and to end.

## What relay is sensitive to

Near the end, lent guests fill 70 to 85% of the way back, so a backlog clears several times more slowly
than it builds. If a thread of either agent loses its processor for 10 ms then, every lent guest sees
it. On a quiet machine lumenfield's worst stall is 7 to 16 ms; with seven benchmarks at once it was 39 to
50. The one timeline that we examined had all of its long waits in the last 0.3 s. Lending fewer guests
would buy slack with drain time, and has not been tried. Much of this later proved to be
[a fault in the window](size.md#and-still-it-grew), which made a hiccup last.

## Guests that the way back cannot carry

They go in a last wave: cold pages first, then one by one on loan, slowed, until the commit. Choosing
them took three tries.

| rule | heavy, least work | 400 Mbit/s, 30 ms, 0.1% loss |
| --- | --- | --- |
| Lend the lightest, up to 85% of the link, by their rates at home | 74% | not run |
| The same, but up to 60% unless all fit | 93% | 1.22, work 73% |
| Up to 88% by the **measured** way back; no guest over four times its fair part (3d04afc) | 93% | 1.09, work 98% |

The first lent two heavy guests for the whole drain, for almost no gain. The second fixed that and was
far too timid on a long link, where writes merge over a longer checkpoint and clients, who wait for
each reply, write less. Rates at home predict neither. (The last row also has the fixes of
[credit.md](credit.md) and [queues.md](queues.md).)

## When the last wave goes

It went as soon as its coldest pages would mostly be written again before the handover. That is right
for the drain's time. But at 100 Mbit/s it left 27 s of pages to push, and all that while every lent guest
shared a way back that carried a seventh of their writes. So the planner now estimates the work that they
would lose, and goes on copying while that is too much and the backlog still shrinks.

| most work at stake | over floor | least work kept |
| --- | --- | --- |
| no limit | 1.27 | 72% |
| 25% | 1.40 | 82% |
| **20%** | 1.58 | 87% |
| 5% | 1.71 | 90% |

Such guests are promised 80%. The estimate is meant as an upper bound, so we took the promise itself, and not
the 25% that happens to pass here. At 200 and 300 Mbit/s even 5% changed nothing.

Giving more credit to the guests that have lost most would, on paper, have reached only 79%. It was not built.
