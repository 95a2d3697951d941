# An upload that was too long was cut silently

**Found by.** An independent check of the API.

**How it showed.** `CreateTemplate` succeeded and dropped the rest of its stream, if the announced size ended where a piece did.

**The cause.** It stopped reading at that size.

**The fix.** It reads to the end of the stream, and refuses any further bytes. It also refuses bytes for a generated template.

**The cost.** A client must end its stream before it gets the answer.

**The test.** `TemplateInAFile.AnUploadThatIsTooLongIsRefused`.
