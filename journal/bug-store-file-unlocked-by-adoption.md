# The store file of running VMs was wiped

An independent check of 411e67d reported it.

**How it showed.** `restarts:store_file_of_running_vms_is_wiped` and `memory:second_agent_wipes_store_file`. After a restart, an agent of another name with the same `--store-file` truncated it.

**The cause.** The file's lock belonged to the first agent's opening of it. An adopting agent opened it anew without a lock, so the lock went with the last of the first agent's guests.

**The fix.** Every agent puts a shared lock on its opening, which its guests inherit. A file is truncated only if nobody else has such a lock. Guests of 411e67d may have none, so
the agent also asks for a lease, which the kernel refuses while anybody else has the file open.

**Test.** `test_a_store_file_stays_locked_through_an_adoption`.

**What it cost.** An agent with no VMs exits if any other program has its store file open just then.

**An independent check** killed an agent with a store file 50 times at random moments, and no next agent was kept from its file.
