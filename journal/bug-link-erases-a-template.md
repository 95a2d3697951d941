# A link under a template's old name erased the template

**Who found it.** An independent check of operators' mistakes.

**How it showed.** An operator made `templates/t` a symbolic link to `t@DIGEST`, as one might for a script that knows the name of 0.1.0. The next agent removed the real file, and renamed the link onto its name.

**The cause.** Both names read as sound files of one digest. The agent keeps one of such twins, and it kept the link.

**The fix.** A link that leads through another name of the same template does not count as a file (`Folder::behind`). That holds too once the link dangles, which a second check found to hide a new template of that name. A link to a file elsewhere still counts.

**What it cost.** One more system call for each file of a listing.

**The test.** `test_a_link_under_its_old_name_is_no_twin_of_a_templates_file`.
