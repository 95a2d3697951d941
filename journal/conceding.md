# A source that comes back with part of its group

## The problem

A lent guest's memory outlives its process only while the source's agent holds it. If both die after leave has been given, the destination
has the only copy of that guest. The next agent used to propose `abort` so as to run the rest, and if it won, the destination ended that copy.
The simulator's judge excused this until an independent check found the excuse.
`Commit.ASourceThatComesBackWithPartOfTheGroupDoesNotAbortTheOnlyCopyOfTheRest` tells the story.

## The options

Only the last was built.

- **Wait for the destination**, as a source that has lost every guest does. The other guests would stay stopped for as long as the destination
  is dead. With a time limit, the copy is lost whenever the destination is slower than that.
- **Abort, and list what is lacking**, so that the destination quarantines those. The outcome would need a second value, the destination a new way
  to end, and the guest an operator.
- **Concede.** The new agent proposes `commit`. A commit only lets the list of arrivals be written, and that list already gives each guest to
  whichever host has it. A destination that is there confirms the whole group. Otherwise the source takes back what it has after 1.5 s,
  which is less than the 1.6 s that it must wait for the lease anyway, and cedes the rest.

## What it took

The source notes beside each guest that it has leave, before it sends the leave. A new agent concedes only if every copy that it finds of the round
has that note. Otherwise the destination cannot keep any of them, and an `abort` ends the migration without waiting for it.

The leave may have been noted and never have arrived. The destination then runs nothing, and answers that the ceded guests are missing.
Until it answers, the migration is `unconfirmed`, though the other guests run at home.

## What the exploration missed

It did not ask why a guest had no copy left, so it passed the planted bug `proposes-abort-for-a-lost-link`. Now each write to etcd carries the guests
that the source had lost when the write was sent, and a destination that ends one of those because of that write is a failure. No `abort` is
excused. A list of arrivals is, if the destination had not yet lost its link, or if a guest was silent for ten seconds after a ping.
The death of a lent guest's process together with the source's agent is a new fault.

For a while its test of `--commit each` had not used that option at all, because a new field of `Terms` had taken the flag's place in an initializer.
With the option it did not end in two minutes. It now leaves out the client's write, which the other two tests keep, and visits 1.5 million worlds in 29 s.
