# Holes in the fixes for restores and deleted hosts

An independent tester found these by attacking the earlier fixes.

**A deleted VM came back if its deleted host had been cut off, and whoever deleted the host had been revoked.** The old agent learned that it had lost its name before it had read the revocation.
It looked at its tombstones once more and noted the time, though it could not act on the bequests. The next agent then took their term to have ended before the last look, and ignored them.
An agent that has lost its name no longer notes its look. The test is `test_and_although_its_old_agent_has_looked_before_it_heard_of_that`.
The cost is that the time in which a revoked operator can have a VM put in quarantine runs from the look before.

**`drain` called a VM lost while another host had it in quarantine.** It went by its source's word alone, and now also asks as `vm show` does, which costs a few calls if a VM is missing.
The test is `test_a_vm_is_not_lost_while_a_host_has_it_in_quarantine`.

**A second refusal of a template under one name overwrote the first refused file.** The earlier file now becomes `NAME~DIGEST~refused`, and is listed and guarded as before.
An agent of an earlier release leaves such a file alone, but does not list it. The test is `test_a_second_refusal_under_one_name_keeps_the_first_file`.

**The guide's way to be rid of a refused file deleted the host's sound copy of that name,** since `template delete` takes that first. The guide now says to remove the file. This has no test of its own.

**The guide's restore locked everybody out if the operators had changed since the snapshot,** because etcd's users are in the snapshot. The cleaning now admits a successor.
The test is `test_a_snapshot_is_restored_for_an_operator_whom_it_does_not_know`. It cost nothing.
