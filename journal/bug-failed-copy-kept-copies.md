# A `template copy` that failed on one host kept the copies on the others

An independent tester of the operator's tools found it, and [our first fix](bug-commands-against-their-guides.md) was undone.

**How it showed.** The command exited with an error, which should change nothing, and the hosts that had finished kept the template.

**The cause.** The command cannot tell whether somebody has come to count on a copy while it waited for a slower host. Only that copy's agent can.

**The fix.** The command gives its fetches a random id, and after a failure calls `UndoFetch`. The agent deletes the copy only if that very fetch has made it, and no other call has fetched, created or checked it since,
or made a VM from it. It also keeps one that VMs map, and the fleet's last. The error says from which hosts the template was taken back, and on which it stays.

**The tests** are `test_nor_does_a_copy_that_fails_on_another_host`, and `test_a_copy_that_fails_leaves_what_another_command_has_confirmed` with four other commands.

**The cost.** The API has a new call and a new field. An agent of an earlier release lacks the call, and one that has restarted has forgotten the id, so those keep the copy.
Listings, and the figures that an agent publishes in etcd, [confirm nothing](bug-failed-scenario-deleted-templates.md#a-listing-kept-the-copies), so they can show a copy that is then taken back.
