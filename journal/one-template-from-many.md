# Sources that bring one template at once

## The problem

Only audited frames are linked. So four sources with one template each sent it, and with room for one copy two of them were refused.

| option | why, or why not |
| --- | --- |
| Link to frames that have landed and are yet to be audited | Each group's own audit would cover them. But one source's damage would abort the others, a lent real guest could read it, and a frame could be indexed that only an unaudited guest keeps alive. |
| Let all fill the same absent frames | The same, and it saves no bytes. |
| **The later offers wait for the first migration's end** | Chosen (`migration/delivery.h`). No rule about frames changes. |

## When an offer waits

To wait always would hold a small drain up behind a long one. So the source's heartbeats say how much is left and how fast that goes.
An offer that fits waits if that takes under 1.5 times as long as the frames that it spares. One that fits only afterwards waits for up to eight times its own copy. Neither waits for a migration that has stopped gaining.
Only a migration that has got past its own wait is waited for, so there is no cycle. The wait does not count against P10's minute, and the drain's status names the template.

`test_four_sources_bring_one_template_in_the_room_of_one_copy` has four drains commit on a host of 28 MiB, with a template of 16 MiB whose frames cross once. We did not time it at a larger size.

## What is left

The later drains wait for the first one's private pages too. Where those are most of it and the host has room, they do not wait, and each sends a copy, which the host merges afterwards.
