# A renamed host was called empty while its VMs ran

**Found by.** An independent check of operators' mistakes.

**How it showed.** A host with VMs was given a new name. A drain of that name exited with 0, and the VMs died with the machine.

**The cause.** Every search for guests went by the host's name.

**The fix.** The agent does not start while a VM of another host uses its state folder. Guests have held a lock on that folder since 0.1.0, and print to a log in it, which still shows once it has been wiped. We decided against a file that names the owner: it would be copied with a machine's image, be lost in a wipe, and be missing from the folders of 0.1.0.

A host of 0.1.0 may have VMs under both names. Its agent starts, since its own VMs need it, but does not say that the host may be switched off.

**The cost.** A host must be drained before it is renamed. An agent with both a new name and a new folder is a second host on that machine.

**The test.** `test_state_folder.py`.
