# A repeated `template delete --force` went on to the untagged file

**Who found it.** An independent check of templates.

**How it showed.** A host held a template and had an untagged file of its name. The first deletion took the template. The same command then took the untagged file, which was the only one of its bytes.

**The cause.** Without `--digest`, a deletion took whichever file was the only one.

**The fix.** A forced deletion takes an untagged file only if `--digest` names it. A plain one takes no last copy anyway. One that is too damaged to have a digest cannot be named, and so still needs none.

**What it cost.** Nothing.

**The test.** `test_a_deletion_that_is_repeated_leaves_the_untagged_file`.
