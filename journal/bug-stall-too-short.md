# `stall_ms` was too short in one seed of 15,000

Fresh seeds of the simulator found it. There were two causes in the system, and one in the judge.

## Late news was read by a clock that had drifted

**How it showed.** At 3bd9e5b, seed 912003655 reported 3.35 s for a stop of 3.88 s, and 912008581 reported 57 ms for 127. At a7a75ab, seed 921013321 reported 286 ms for 550.

**Cause.** The destination says how long ago a wait began, by its own clock, and may say so many seconds after the VM has come home. The source converted that with the latest offset between the clocks.
If the destination's clock was the slower, the wait seemed to have begun later, by all the drift since. The simulator's clocks differ by a few percent, and real ones by far less.

**Fix.** News of a trip that has ended is converted with the offset that held when it ended.

**Test.** `Stalls.LateNewsFromASlowClockDoesNotShortenAStop`.

## A destination that had ended did not repeat its news

**How it showed.** At 3bd9e5b, seed 912003090 reported 90 ms for a stop of 500.

**Cause.** The destination tells each piece of news once, and again on a new link, but it did not do so once its migration had ended. Its heartbeats went on, and the source takes one without news to mean that no client waits.

**Fix.** It repeats the news on every new link.

**Test.** `Stall.NewsIsRepeatedOnANewLinkThoughTheDestinationHasGivenUp`.

**Cost.** Both change only the report. The first fix needs this release on the source, and the second on the destination. With them, the four seeds pass at the commits at which they failed.

## The judge asked for a figure that the source could not know

At a7a75ab, seeds 923007736, 923012832 and 924014184 complained of "a stall of 0 ms". The source was still in doubt, and rightly gave no figure, while the VM had moved and set out on its next migration.
The judge allowed for a doubt only until then. It now allows for it as long as the source has not heard that the VM has moved. `Stall.IsNotGivenWhileTheSourceIsInDoubtOfAGuestThatHasMovedOn` fails with the old judge.
