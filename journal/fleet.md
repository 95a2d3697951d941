# Placement and rolls, with no master

The figures are from `bench/fleet.md` at cc9486b8.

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
operator's machine. Hence the seal (`src/control/roll/hook.h`).

A runner that was frozen checks the head before it starts a drain. If it is frozen between that check
and the call, it can still start one. The source refuses it while another is under way; later, it
would be an ordinary drain that leaves a serviced host cordoned.

## When a record may go

Age is not enough. With no record a migration can only abort, so a source that slept through a commit
and its expiry would resume guests that had moved. Each of the two hosts has a claim, and gives it up
itself (`src/registry/records/expiry.cc`). The price is that a host which never returns leaves its records.

## A thousand hosts

Nothing broke, and the idle figures held. What missed was all in the bursts: a roll of equal hosts
starts 100 drains within a second, so 40 of them commit within 200 ms.

- **The busy share, 89%.** A host cost the runner some nine TLS connections, and a wave of them
  delayed the first drains by 0.8 s. A task's calls now share one, which made that 0.3 s. The share
  did not rise, because the waves became tighter and etcd's queue longer.
- **Commit p99, 213 ms.** Every agent used the first member in its list, which had spent three times the
  processor time of the others. Agents now begin at a member chosen by their name. That lifted the busy
  share over 90%, but it was the wrong guess for commits: the next run gave 259 ms.
- **The likelier cause.** Each commit is followed by a transaction that moves 50 VMs' keys, and a member
  answers a write only after applying all before it. The slow commits came in steps of 130 ms while
  others, at the same moment, were quick, and one member's processor was half as fast as the rest. So a
  commit, which is small and safe to repeat, goes to the next member too after 25 ms: 58 to 80 ms in
  three runs. It will not help where all members are equally slow. Starting a roll's drains more slowly
  would, at a cost to the busy share, and was not tried.
- **Dead hosts** were retried, with back-off, once all else was done: 14 s of a short roll, and a busy
  share of 79% at 100 hosts. The waits now count from when the host went.
- **`migration list`** read every record, and so did each refresh of the page. The claims already
  index migrations by host and start, so it reads those, and then only the records that it shows.
- **The page** was quick enough, but a host in trouble was one row among a hundred draining ones, and
  the tiles took two screens.

Left alone:

- `vm list` takes 2 s, of which over 40% of the processor time is OpenSSL's locks. The registry alone
  cannot say that a VM is paused, or where it answers.
- gRPC keeps a sleeping thread for each core, up to 32, and 1.51 has no setting for it. An agent takes
  5.5 MiB with 43 threads and 5.4 MiB with 16, which does not pay for overriding the library's symbols.
- A source's 3 s of patience with its peer start before it has opened the migration in etcd. One drain
  that began during a 3 s election was aborted as "nothing was heard", and the roll tried it again.

## With access control

At 9e1d064 the minute's wait for an idle way back had gone, and yet two rolls took 108 and 122 s. The median drain
was as quick as ever, and the slowest took 25 s for the same bytes.

- **A lost wake-up.** We first blamed machines that had noisy neighbours, but slow drains also ran between quiet ones. The
  sockets' counters showed 0.2 s of sending, which is one guest, and then 0.45 s of nothing, again and again. While a relay's guest
  stops, the bulk lane has nothing to send, and sleeps. Only the head start woke it, and there is none on a path of over 1.5 ms,
  which these were now and then. Busy guests hid it, because a page that goes stale wakes the lane too. Every handover
  now wakes it (3262115), and the slowest of 2,400 drains took 11.9 s.
- **What is left is between the drains.** Eight drains and two hooks need 90 s. In the roll of 104.6 s, a wave's drains ended
  within about a second of each other. The runner began the next ones 0.7 to 1.5 s later, and they took another 0.4 to 0.6 s
  to start. Each of its steps makes several calls to etcd in turn, just as etcd applies the wave's commits. We did
  not establish how that time divides, nor how much of it access control adds.
- **Two guesses that did not show in the roll.** The runner walked the whole fleet for each upcoming drain's templates (c027cc5), and
  Debian's Abseil searched for deadlocks at each of gRPC's locks (4f462be). Both were in the runner's profile, and
  both are gone. The one roll since took 102.1 s, which is within the spread of the two before.

Next we would take the runner's events and its reading of all hosts, which now includes their rosters, out of the step that starts drains.

## Why drains in a roll seemed slow

On one busy machine they were 22–39% slower than lone ones. On machines with processors to spare they
are within 2%, at any size, so it was never the fleet. A sender under `--bandwidth` could make up only
3 ms after being woken late. With both agents on one core beside eight busy loops, a 10.6 s drain took
12.6–15.5 s. A sender that has a backlog may now make up 50 ms, and it takes 11.8–12.2 s. With 100 ms it
mostly took 11.3–11.8 s, but a second could then carry a tenth more than was allowed.

## What went wrong

- The runner first asked the agents of a small fleet for their figures. On an overloaded machine one
  round of questions took three healthy hosts for unreachable, and all their retries were spent on
  that one view. It now goes by leases, and by what its tasks see.
- With published figures alone, a roll begun just after VMs were made took their host for a spare.
  A runner's first look now also asks the agents, and believes only those that answer.
- Giving up on a dead host could halt the roll while the last live host was still draining. Dead
  hosts now wait until no drain is left.
