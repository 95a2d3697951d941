# One file counted as two copies

**Found by.** An independent check of operators' mistakes.

**How it showed.** Two agents had one state folder. One vouched for the file that the other then erased.

**The cause.** Nothing kept a second agent out.

**The fix.** An agent locks its state folder, and `agent.lock` in it for the sake of network file systems. The folder of templates has a lock of its own, which each use renews, since a link or a later mount can share it too. We did not try a network file system.

**The cost.** Hosts of 0.1.0 that share a folder need one each. A folder that cannot be locked at all is used without a lock, since a bad disk must not keep VMs from their agent.

**The test.** `test_state_folder.py`.
