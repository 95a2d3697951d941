# A roll ended as done after it had lost an unlisted template

**Found by** an independent check of the operator's tools.

**How it showed.** A folder of templates was mounted late, while the host lacked the registry. `template list` never showed its files, so a roll that wiped them saw no loss.

**Cause.** The file was loaded only after the first report, which had failed. The list left out every sound file that was not loaded, since it took that for one that was being created.

**Fix.** The list leaves out only the file that is being created, and a report that is repeated loads its file too.

**Cost.** None that we know of.

**Test.** `TemplateInAFile.IsListedThoughItsFileAppearsWithoutTheRegistry`.
