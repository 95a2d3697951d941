# Placement and rolls, with no master

The figures are from [bench/fleet.md](../bench/fleet.md).

## Where the figures come from

A dry run gives the exact need on one destination, but probes the link for 600 ms and marks the VMs
busy. Asking every agent costs the caller a TLS connection each: 0.18 s for 20 hosts, most of it in
OpenSSL's locks, and hardly less with more threads.

So agents publish their figures and templates in etcd when those change, and a decision is one survey
of the source, one read of the registry, and a question to the best eight neighbours. The survey is
the census of the web page, over one group. It gives private pages, and pools: a template, or the
anonymous frames that link a family. That is exact for the whole group and an upper bound for any
part, in a few hundred bytes. Listing frames by their exact set of sharers would be exact for parts
too, but 40 guests that have split pages at random have about as many sets as frames.

Placement reserves nothing. Admission is atomic already, so a second ledger could only disagree with it.

## Who runs a roll

The hook has to run where the operator's keys are, so the runner is the command itself. Its lease only
keeps standbys waiting. What fences it is that every write is conditional on the roll's head, which
names the runner. It polls that one key, and the hosts every two seconds; nothing watches etcd.

Taking over needs the hook, and a command that is read from etcd would let any host run code on the
operator's machine. Hence the seal (`src/fleet/hook.h`).

A runner that was frozen checks the head before it starts a drain. If it is frozen between that check
and the call, it can still start one. The source refuses it while another is under way; later, it
would be an ordinary drain that leaves a serviced host cordoned.

## When a record may go

Age is not enough. With no record a migration can only abort, so a source that slept through a commit
and its expiry would resume guests that had moved. Each of the two hosts has a claim, and gives it up
itself (`src/registry/expiry.cc`). The price is that a host which never returns leaves its records.

## What went wrong

- The runner first asked the agents of a small fleet for their figures. On an overloaded machine one
  round of questions took three healthy hosts for unreachable, and all their retries were spent on
  that one view. It now goes by leases, and by what its errands see.
- With published figures alone, a roll begun just after VMs were made took their host for a spare.
  A runner's first look now also asks the agents, and believes only those that answer.
- Giving up on a dead host could halt the roll while the last live host was still draining. Dead
  hosts now wait until no drain is left.
