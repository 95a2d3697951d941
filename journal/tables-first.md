# Page tables first, bytes later

## The problem

Half of the known traps are about a share group that is partly there: a reference that overtakes its
frame, a first guest that looks like a frame's only user, a crash that leaves counts wrong. And on the
source, frames split, are freed and are reused while the drain goes on.

## On the destination

These were compared on paper; only the last was built.

| design | cost |
| --- | --- |
| Allocate a frame when it lands, then point its pages at it | A reverse map from frames to pages: 42 million entries. |
| The same, but resolve each page on first touch | A fault for every page, also in pre-copy, and a table that holds extra references and must be cleaned up. |
| **Build every table first, over frames that are allocated but *absent*** | One more load in the guest's translation. Only shares can be sent before the tables are built. |

Presence belongs to the frame, so one arrival serves all 40 guests, and faults merge by frame number
with no further books. The tables hold every reference from the start, so an abort is "destroy the
VMs", and a successor can recount. With the survey, the wait is under 0.7 s at 1/4 (10 million
entries), which matters only on the fastest links. A table crosses as about a byte a page.

A written page is announced at the next harvest, 10 ms later at most, and the destination gives it a
private absent frame at once. So the destination's count follows the group's growth as it happens,
and a handover carries only the last few pages, however large the guest.

Copies of a page travel on several streams. Making the source wait for acknowledgements would put
round trips in the stall, so each copy and each notice has a stamp, and the highest wins.

## On the source

Pinning every shared frame for the whole drain is simplest, but then a frame's last user must copy it
instead of writing in place, and a full host cannot be drained. Instead a share is a frame number and
a generation. If the generation has moved on, every page of that share has been marked dirty, and the
share is skipped. Frames are pinned only for the microseconds of a copy.

## Admission

The exact figure comes from the survey. Refusing on projected growth looked attractive and is wrong:
splitting.toml grows by 78 MiB a second, which over its drain projects past the cap, yet it must
commit, because its guests run out of pages to split. So growth is a reason to refuse only over the
next 5 s, or over the shortest conceivable drain if that is less. Expected growth is reserved where
there is room, and topped up. A resident that needs a frame takes it from that reserve, and then from
the drain itself.
