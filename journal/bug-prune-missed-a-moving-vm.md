# `template prune --force` deleted the last copy of a template that a moving VM mapped

**How it showed.** An independent tester of the clients held up the command's question to one host for under a second, and moved a VM from there meanwhile. The template's only file was deleted, in 5 of 5 trials. The VM was unharmed, but no other could be made of that template.

**Cause.** The command joined answers that the hosts had given at different moments. The destination answered before the VM came, and the source after it had left.

**Fix.** The command reads where every VM is before it asks and afterwards, and believes the answers only if no VM has moved or been made in between. A VM whose commit came before the first read is whole on its destination, and one whose commit comes after the second is still on its source.
Otherwise it asks again, and after three times it keeps all last copies and exits with code 1.

**Test.** `test_nor_if_the_vm_moves_while_the_hosts_are_asked`.

**Cost.** A forced prune that would delete a last copy reads every VM's record twice, and can be refused on a fleet that is never still, as during a large roll.
