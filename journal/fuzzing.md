# Fuzzing

libFuzzer with the address and undefined-behaviour sanitizers, built by clang 16 (clang 14 cannot
parse the `<ranges>` of GCC 12). `./dev test` runs each fuzzer for 15 s. The long run is
`./dev fuzz -runs=10000000`.

At 1137095 each had 10,080,000 inputs, on separate machines, and **none failed**; nor did as many at
17af38f, df5dc5c, 9c5fbc4 and f97549e. Every run began with the corpus of earlier ones.

| fuzzer | runs | inputs a second, on one core |
| --- | --- | --- |
| `migration` | 24 | 1,100 |
| `stream` | 4 | 27,000 |
| `guest_port` | 4 | 8,000 |
| `scenario` | 4 | 15,000 |

Before those, `migration` found one bug, in its first half minute: "Estimates overflowed" in
[bugs.md](bugs.md). The other ways that a peer could do harm were found by reading. They need a
million messages, or two forgeries that agree, so `hostile_peer_test` holds them.

## How the wire is fuzzed

Random bytes would never get past an `Offer`. So a real source migrates two small guests to a real
destination, and the input is a script for a man in the middle: alter any field, forge, drop, repeat or
misroute a message, let time pass, make a guest fault or die, or fill a host. It also acts in the gaps
where a party has released the lock. Each host has a resident, a held template, and a secret in every
free frame. Afterwards the first two must be unchanged, no guest or message may have held the secret,
and nothing may have leaked.

## Whether it can fail

Four bugs were planted, one at a time, with an empty corpus:

| planted | caught by | after |
| --- | --- | --- |
| A new frame is not marked absent | a guest could see the secret | 4,000 inputs |
| A linked share can be sent all the same | the resident's memory changed | 20,000 |
| A checkpoint's payload is not measured | a read out of bounds | 51,000 |
| A share's number is not checked | a read out of bounds | not in 64,000; the long run's corpus catches it |

So the short run in `./dev test`, some 20,000 inputs, finds only shallow mistakes. Repeat the long
one after changing the protocol.

## Not fuzzed

TLS, gRPC and etcd's replies; the insides of protobuf, zstd and toml++, which are Debian's builds and
give no coverage; and a guest process that writes its shared memory at will, which
[docs/security.md](../docs/security.md) says is not defended against.
