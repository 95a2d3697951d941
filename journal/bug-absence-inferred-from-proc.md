# A new agent took what it did not see for dead

An independent check of 411e67d reported it.

## How it showed

- `restarts:half_started_vm_displaces_the_real_one`, `guests:half_started_first_vm_brings_back_a_dead_arena` and
  `guests:half_replaced_lent_vm_runs_in_another_vms_frames`: an agent was killed as it started a process. The next agent overlooked that, and a later one adopted it.
- `restarts:vms_of_two_arenas_get_each_others_memory`, `memory:vms_of_two_arenas_are_adopted_into_one` and `guests:vm_made_between_the_scan_and_the_lock_is_freed`:
  the last agent made a VM after the next one had looked.
- `guests:one_failed_read_of_proc_frees_a_living_vm` and `restarts:agent_of_another_user_calls_living_vms_lost`: the look missed a living VM.

Each time the VM's frames were given to others, or it was called lost while it served.

## The cause

One look through `/proc`, made before any lock was held, was taken for proof that there were no other guests.

## The fix

`hypervisor/simulated/claim.h`. An agent holds the host's claim before it looks. Every guest inherits a lock on one byte, taken before its process is
made. A look counts only if the kernel knows of no lock beyond those of the guests that it found, and any failure to read `/proc` voids it. The locks are on the file of the user
namespace, since the state folder may be empty or read-only and an empty host has no arena to lock.

Guests of 411e67d hold no such lock. For them the agent looks again once it has locked the arena, or once it has registered if it found none; waits for any process that has the ledger
open as a guest does; and refuses to start beside guests of root or of the state folder's owner. A half-made stray that has a real VM's name, or another arena, is ended.
If two VMs that matter conflict so, the agent does not start, and names both processes. A lent stray that 411e67d has already overlooked cannot be told from a real VM.

## Tests

`tests/cluster/test_adoption.py`. Against 411e67d every test of it fails, but for the variant `in-use` of the agent that waits for its turn.

## What it cost

`/proc` is read twice at each start. An agent waits up to 30 s for a process that it cannot account for and then exits, and meanwhile a VM that needs a frame waits too.
A guest has one more descriptor. A local user can hold one of the locks and so keep an agent from starting, as by taking its port.

## An independent check

It killed an agent 100 times at random moments of `vm create`, `clone` and `delete`, with and without a store file, and every next agent started and passed `host check`. It started agents in other namespaces of
mounts, of users and of processes. One in new namespaces of both users and processes saw neither the guests nor their locks, and called a living VM lost. So a guest now locks its byte of the state folder too, where it
can (`test_nor_is_one_in_other_namespaces_of_users_and_processes`). That costs it one more descriptor, and keeps the folder's file system busy. With another state folder as well, such an agent has nothing in common with the guests.
The packaged unit's sandbox was only read.
