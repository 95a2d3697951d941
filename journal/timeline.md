# A migration's timeline, and the page at 10,000 hosts

## The problem

A cut of 10 s showed only in the source's log. The page drew rates, but only those that an open browser had seen, and a record had totals alone.

## Where it is worked out

| option | verdict |
| --- | --- |
| An event in the registry for each phase | Not built. It costs several writes a migration, and thousands with `--commit each`, and etcd may be what the migration waits for. |
| In `Report`, at each tick | The first plan. But `Report` counts bytes before compression, so the steps would not add up to `wire_bytes`, and a tick of 10 ms misses a commit of 3 ms. |
| From the statuses that the source posts | Chosen. A status is posted at each change of state, and every 100 ms. The timeline is then a pure function of those, and a prepared copy gets one for nothing. |

It reaches etcd inside the status that closes the record. So it costs no write, and is lost if the source's agent dies first. A key of its own would spare a listing from reading it,
but needs rules for expiry and authorization, to save some 350 bytes of a record. Listings drop it after reading.

## How it stays small

Rates are amounts in steps of 100 ms. At 48 steps, pairs are joined and the step doubles, so the sums stay exact.

Phases are at most 16 spans. Keeping the first and the last ones would drop a cut in the middle. Folding the briefest span into the one before it lets one long span swallow any number of later cuts under its own name.
Neither was built. Each span keeps its time by phase and is named after the longest, and the two neighbours are merged by which the least time changes its name. A cut of 7 s among 4,000 brief phases keeps its row. The totals by phase are never merged.

| timeline | bytes |
| --- | --- |
| A simulated drain of 12 s with a cut of 10 s | 345 |
| 2,000 random phases over three years, each with a long reason and up to 1 TiB | 2,777 |

That cut shows as 7.3 s of `no link`, because a link is not lost at once. The timeline says what the source said at the time, and the rates show the rest.
Two first mistakes were caught by the unit tests: interpolated counts were rounded down, and recalls before the first span were dropped.

## The page at 10,000 hosts

Chromium was served a generated overview of 7.2 MB, and no real fleet: 10,000 hosts in 2,500 sites, 1,001 drains, 100 prepared copies and a roll of 9,900 hosts. The times are the processor time of the browser's main thread, from one run on a busy machine.

| | height | first drawing | each of three redraws |
| --- | --- | --- | --- |
| Every site | 8,673 px | 1.21 s | 0.21–0.30 s |
| The 180 sites that most need a look | 2,461 px | 0.64 s | 0.08–0.10 s |

Speed was the lesser trouble. The three hosts that had lost VMs were somewhere among 10,000 tiles, and now come first. The overview's size and the server's time for it are unchanged.

## The sentence that names the cause

The totals by phase already name a cut, a pause or a wait for etcd. They do not say why the copy itself was slow, so the source samples that with each status.

| option | verdict |
| --- | --- |
| The kernel's `tcpi_busy_time` and `tcpi_rwnd_limited` | Not built. A flow on a long path is always busy, and our receiver narrows the window on purpose when the *link* is the limit. |
| Time the first stream's waits in its loop | Not built. It blocks inside TLS as well, and it looks at its socket just after filling it. |
| Look at the pacer and at the first stream's socket ten times a second | Chosen. Nothing unsent means that the source is behind. Bytes that wait behind packets in flight mean the link, and bytes that wait behind none mean the destination. |

Pages that were sent again take their share of the copy's time, and that share is put down to the writers.
It is a sample, so a drain of two seconds has an error of some 10 points. On a machine with a load of 100, an unshaped cable was blamed for 47% of a drain, since the destination's kernel was late with its acknowledgements.
Two packets in flight now still count as none. That change was not measured by itself.
