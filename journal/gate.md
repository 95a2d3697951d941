# A gate, and state instead of messages

## The problem

A checkpoint needs a guest to hold still, and with clients on 40 lent guests there are about 6,000
checkpoints a second. A round trip between processes is 77 µs at best, and a frozen guest would never
answer. An agent that restarts must also be able to pick up any guest at any point.

## The choice

A guest works in batches of some 100 µs, *inside a gate*, and sleeps outside it. The agent stops it
by setting one bit. If the guest is outside, which is nearly always, it is stopped already, between
two steps, with its CPU state in shared memory. Otherwise it rings when it leaves. We did not build
the alternative, a pause message and its answer.

Everything else between the two is also state in shared memory, with a doorbell that means "look
again". That paid off three times:

- A new agent opens the guests' descriptors through `/proc` and reads where things stood. It needs
  only the host's token, from etcd or the state folder, and no help from the guests.
- A guest never blocks in the middle of a step, so its core does no I/O and runs in the simulator.
- One limit on pages dirtied serves both to throttle a pre-copy and to bound a loan's debt.

Doorbells are pipes because an eventfd cannot be opened again through `/proc`.

## A wrong guess

The limit first counted only the marks that the guest made. But the agent marks a page when it splits
it, so a guest whose every write is a split would never have been slowed. Both now count.
