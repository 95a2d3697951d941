# One host's hung disk held up commands about other hosts

An independent check of 0.1.0 found it.

**How it showed.** `template prune --host c` and `host delete d` waited for another holder of their templates. Since every call had got a deadline they ended, but after 30 s, and the deletion took that for each template.

**The cause.** The holders were asked one after another.

**The fix.** `first_of` asks the next holder as well after half a second, and the first sound copy counts. A host that has failed is not asked again by that look. A large template may now be read on a few hosts, and not on one.

**Test.** `test_a_hung_disk_holds_up_no_command_about_another_host`.
