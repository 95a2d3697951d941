# Using real guests

Three small decisions of commit `5688254`. The options that lost were weighed on paper, and not built.

## Randomness

A clone has its origin's generator. We first wrote a seed to `/dev/urandom`, but Linux 6.1 only mixes that into a pool, and reseeds from the pool up to a minute later.
Debian's cloud kernel lacks the driver for a VM generation id. A virtio device for randomness feeds the same pool. What is left is the ioctl `RNDRESEEDCRNG`, which no shell
and no tool of busybox can make.

We could have asked every image to bring a program for it. The keeper instead types one in, as an ELF file of 155 bytes, so that an image needs only a shell. A VM in which
that fails is not made. With the program left out, two clones and their parent did not all draw different bytes in any of three runs of the test.

## The console

The API's call is a stream in lockstep: each request has one reply, and the command line asks every 20 ms. Two free streams would need a second thread at each end, and gRPC can
wake a blocked reader only by cancelling the call, which loses the reason. Each reply says whether the guest has keys left to take, so a long file does not overrun the host's
64 KiB.

## The address

A guest that has been given an IP sends nothing until somebody calls it, so to watch its frames is not enough. The keeper asks its shell once, after `--init`, and from then on
believes its ARP.
