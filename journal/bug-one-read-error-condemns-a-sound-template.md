# One read error condemned a sound template

**Found by.** An independent reading of the code, which was then shown on real processes.

**How it showed.** After one EIO at a start, the only copy was called damaged, and `template delete` removed it without `--force`.

**The cause.** Every failed read counted as damage. A damaged file lost its record, and was never read again.

**The fix.** [The rule](unreadable-templates.md): only bytes that were read can show damage. Any other failure leaves the file unreadable, on record and guarded. Files of both kinds are read again, and once more just before a deletion.

**The cost.** A file with a sector that stays bad needs `--force` to be deleted, if it is the last. Failed files are read again every five minutes.

**The test.** `UnreadableTemplate.*` and `TemplateInAFile.IsDeletedAsDamagedOnlyIfItStillIs`.
