# After a restore, a template's name could mean replaced bytes

**How it showed.** An independent check of restores had both etcd and a state folder out of date. New VMs got the replaced bytes. In other cases the newer file was set aside for good. It was known as K6 and K7.

**The cause.** Files went by name, and to a host an old etcd looks like an old folder.

**The fix.** Files go [by digest](templates-by-digest.md), and the registry says which one a name means. It came with [the refused work](refused-work.md).

**The tests.** `test_a_template_that_was_replaced_since_the_snapshot_keeps_its_bytes` and `TemplateRestores.NoVmGetsReplacedBytesAndNoFileIsLost`.

**What it cost.** Files are renamed at the upgrade, and a disputed name makes no VM until an operator picks.
