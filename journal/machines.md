# The protocol as state machines

## The problem

At e3a8a32, `Source` and `Destination` each mixed three things: the copy, each guest's loan, and the
commit. Their state was a phase and a dozen flags, changed from several threads' entry points, between
calls that released the lock. Several of the wrong answers that an independent check found were
combinations of those flags that nobody had thought of, and recall would have doubled the combinations.

## The options

**A table of transitions, or a library for it.** Our states carry data, such as a round's guests or a
deadline, and a table of enums would have left that data in flags beside it. Not built.

**Coroutines**, with the commit as one straight function. The good path reads best that way, but a
suspended coroutine cannot be copied or compared, so it cannot be explored. Not built.

**A model in TLA+ beside the code.** It would check the model and not the code. Not built.

**Variants and overloads** (b798a74). A state is a struct, a rule is a function `on(state, event)`, and a
whole end is a plain value. We chose this because the value can be copied and hashed, so the code that
ships is the code that is explored.

## The exploration

`tests/explore` tries every order of messages, answers, crashes and timeouts. An agent may die after any
single effect. Worlds that differ only in how much time has passed count as one.

| guests | faults | worlds at b798a74 | with recall and suspension |
| --- | --- | --- | --- |
| one | 2 | 142,556 | about 1,000,000 |
| two, together | 1 | | about 700,000 |
| two, together | 2 | 1,660,000 | not finished after half an hour on a busy machine |
| two, each on its own | 1 | 734,000 | about 800,000 |

It found a group that was split because one guest was slow to answer its ping, and, while recall was
being written, three loops in which a guest was lent and recalled for ever.

It does not replace the simulator. A confirmation that was overtaken by a last word needs two faults
and two rounds, which is past its budget, and a seed found that ([recall.md](recall.md)).

## What we got wrong

We expected less code, and there is more. The rules alone came to 1,287 lines at b798a74, against 2,008 for
the two old classes with their base. But those also moved pages and made reports, and with the classes
that now do that, the like-for-like figure is 3,224. The gain is that the part which the promises rest
on can be read, and explored, alone.

Two endings changed, because the old ones were accidents of the flags. A guest without leave goes home
without waiting for another guest's round. A group that loses a guest at its commit goes back whole, if
the source is there to take it.

The redesign as a whole, with the [boundary](boundary.md) and the [finer locks](locks.md), also cost something on a fast link. These are three
alternating runs of the case `25g`. We have not found the cause.

| commit | over floor | median guest's stall, ms | p99 reply, ms | source's cores |
| --- | --- | --- | --- | --- |
| d3c40a5, before it | 1.169–1.223 | 16–23 | 10–11 | 6.6–7.3 |
| 412c2ad, after it | 1.183–1.220 | 25–31 | 16–18 | 7.4–7.8 |
