# Real guests beside their goals

[bench/README.md](../bench/README.md#real-guests) has the figures of the quiet machine. This entry has the rest.

## What went wrong with the runs

Three rounds of the drain were planned. The command that ran them kept only the last lines of its output, and a time limit ended a stock drain with a traceback, so two rounds were lost.
We do not know whether that drain hung or was only late. The limit also ended the other cases before their last rounds.

## What is still to do

- Repeat `bench/qemu` on a quiet machine. It takes 105 s a round.
- A deadline's plan counts no disks, since the census has no figure for them.
