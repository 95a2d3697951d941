# Committing each VM as it arrives

## The options

**A migration for each VM** needs no new protocol, and templates would be linked from one to the
next. But other sharing would be lost; a VM that had committed could write a template's frame in
place before the next one needed it, so it would cross twice; admission would no longer cover the
group; and the link would idle for some 60 ms between guests. Not built.

**Rounds within one transfer** (b0f168a). The tables of all guests are built at the start as always, so
they hold the shared frames for those yet to come. Whatever has passed its audit commits as a round,
while the copy goes on. To the registry a round is a migration of its own (`ID.1`, `ID.2`, ...), so
deciding it, recovering it and reclaiming it needed no new code there. The default is the same thing
with one round.

## What it buys and gives up

Lineage at 1/64 took 1.05 times the floor, and only 4 MiB came back where relay sends back about a
third of the footprint, since a guest is on loan for milliseconds. The source's memory is freed as it
goes.

A failure leaves the group split between two hosts. A second drain links the templates that have
arrived, but any other sharing between the two parts is gone for good.
