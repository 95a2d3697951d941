# Admission: how much growth counts

## The problem

What a group needs at the start is known to the frame. What it will need on arrival is not, because each
write to a shared page takes a new frame. An independent check found the first rule wrong in both directions.

- It counted at most 5 s of growth, on a link of 25 Gbit/s unless `--bandwidth` said otherwise. With 37 MiB
  to spare and 3.8 MiB/s of growth for 21 s, a dry run said that the group fitted, and the drain aborted after
  921 MiB. The growth of the destination's own guests was not counted at all.
- While the page tables were built, the whole reservation was taken to be needed. One write by a resident
  then aborted a drain that fitted, although most of the reservation was slack.

## The options

The difficulty is that guests stop splitting at some point, and a migration may not know where. These
were weighed by arithmetic on the scenarios at full size, and only the last was built.

| count | `outgrowing`: 24 GiB spare, grows by 40 | `splitting`: 56 GiB spare, grows by 40 |
| --- | --- | --- |
| 5 s of growth, as before | Admitted, and aborts late. | Commits. |
| The rate for the whole copy | Refused. | Wrongly refused on a link under about 840 Mbit/s. |
| That, up to a third of what each guest shares *now* | Refused. | Wrongly refused once its guests have nearly stopped. |
| That, up to a third of what each guest shared *at its start* | Refused. | Commits on any link. |

## The rule

`check_growth` in `migration/policy/admission.h` is a pure function. It takes two thirds of each guest's rate over
the time that the copy needs at least. It caps that at a third of what the guest once shared, less what it has
split since, but at no less than a tenth of what it still shares. The group's total is capped by what sharing saves,
since the last user of a frame needs no new one. Residents count in the same way, and for 2 s more. That is their
reserve for the commit, when the drain can no longer give way. An idle resident needs none, so admission stays exact.

It is asked three times: at admission, with the fastest link that the flags allow; at the end of a dry run, with
the link as measured; and twice a second during the copy, with the best rate seen, where four verdicts in a row abort.
The fractions are judgement, not measurement. A wrong guess on the low side costs a late abort, and never the cap.

## What it measured

Single runs of `caravan bench`, at 1 Gbit/s.

| scenario | before | after |
| --- | --- | --- |
| lumenfield at 1/32, with a destination of 73 GiB | aborted after 9.1 s and 1,031 MiB | aborted after 2.2 s and 237 MiB |
| `outgrowing` at 1/64 | not run | aborted after 2.1 s and 232 MiB |
| lumenfield at 1/1024 and 1/64, `splitting` at 1/256 and 1/64 | not run | committed |

## What it still gets wrong

- A real drain without `--bandwidth` does not know its link at admission, so it aborts where a dry run refuses.
- A lent guest splits on the destination, and drops out of the source's forecast. Post-copy therefore finds out late.
- Admission and a dry run assume that memory does not compress. If it shrinks by over a third, they may refuse
  a drain that would just have fitted.
