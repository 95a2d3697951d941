# Listing a VM's descriptors could kill it

An independent check of 411e67d reported it.

**How it showed.** `guests:listing_its_descriptors_kills_a_vm`. With `ss -p` or `lsof` at work, a VM whose clients came and went ended with an exception.

**The cause.** The guest closed a socket and counted on that to end its watch. The watch lasts while anybody holds the socket, as a reader of `/proc/PID/fd` does for a moment, so an event came for a client that was gone.

**The fix.** The guest ends the watch before it closes the socket. A guest that 411e67d started keeps the bug until it is moved.

**Test.** `Process.ForgetsASocketThatSomebodyElseStillHas`.

**What it cost.** One system call for each connection.

**An independent check** only read the fix, and found no hole.
