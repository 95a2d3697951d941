# Templates, dumps and the return of memory

## The problem

`template create --from` took 9.5 s for 4 GiB, `template copy` 12.5 s, and `template delete` 3.8 s. Reading, SHA-256, the first touch of each frame and the write ran one after another.
A holder hashed what it sent, and threw that digest away. Before a delete, another holder hashes its whole file.

## The digest stays

One core hashes 1.76 GB/s with SHA-256, so 4 GiB need 2.4 s. A tree of hashes would use every core, but the digest is a template's identity: the same bytes would have two, and every stored file and record would need both.
So SHA-256 gets a thread to itself, and the rest goes on beside it (`agent/host/template_import.cc`). The file is written as a draft meanwhile, and is named when its digest is known.

Our first version let all eight batches fill their frames at once. A run that made and copied four templates at the same time, and then drained, fell from 31 s to 17 s, of which the drains gave 6.
But its processor time doubled, from 118 s to 248 s. We take that for the kernel's lock on the arena's file, which allows about 4 GB/s. Now two threads fill.

## A checksum for deletes

The last eight bytes of a file's first page hold a sum of its pages' XXH3 hashes, which four threads check. They are zeros in the files of release 0.1.0, which are checked by their digest as before.
So is a file whose checksum does not match, so a damaged checksum never condemns a sound copy. Bytes that are loaded into memory are always checked by their digest.

## What it gains

[The benchmarks](../bench/README.md) have its times on a quiet machine, which miss all three goals. These are alternating runs with 1 GiB under a load of 130 to 150 on 32 cores,
where threads side by side gain little. The figures are seconds.

| | f4877fe | now |
| --- | --- | --- |
| `template create --from` | 4.6, 6.2, 7.1 | 6.2, 4.8, 4.8 |
| `template copy` | 3.4, 3.1, 3.5 | 3.0, 2.1, 3.1 |
| `template delete` | 1.05, 1.14, 1.22 | 0.70, 0.55, 0.66 |
| both agents' processor time for all three | 8.4, 9.6, 10.5 | 7.4, 7.7, 8.6 |

## What was not mended

- **`vm dump`** is bound by its one gRPC connection. Each end spends about 1.3 processor seconds on a GiB, of which the cipher takes 0.4 and the kernel 0.5. 2 GB/s needs several connections that share one fork of the VM, and so a new call.
- **The return of memory** runs at what the kernel can do with pages of 4 KiB, and more threads do not raise that. Huge pages go back 50 times as fast, but only frames that a drain has brought have them.
  To give them to a guest's own frames would put a collapse of up to 5 ms under `frames_lock`. We did not try it.

## The file is written beside the import

A template's file was written only once all of its pages had come. Now a fourth thread writes each batch's frames into a draft while the next batch is read.
The first page holds the digest, so it is written last. Slices that have reached the disk leave the page cache at once. Imports of one template may run side by side, so each has a draft of its own.
A holder no longer copies a message whose pages all go, and a dump or an upload keeps one buffer for all of its pieces. These were timed only together, in seconds:

| | `template create --from` | `template copy` | `vm dump` |
| --- | --- | --- | --- |
| 4 GiB on a quiet machine, at bcc4ce99 | 10.1 | 5.7 | 6.6 |
| The same kind of machine, with these changes | 8.3 | 4.3 | 4.6 |

Each row is one run, and the rows did not take turns. The second was aa08cca2, which has throwaway switches and Intel's cipher besides. That cipher serves only the copy, and gains nothing without AVX-512, which this machine lacks.
**All three goals are still missed.** The command used 7.5 processor seconds for the upload and 3.3 for the dump, on the one thread that serves its gRPC connection. So both need several connections.
Other sizes of pieces and windows were tried only under a load of 50 to 300, whose noise hid any gain.
