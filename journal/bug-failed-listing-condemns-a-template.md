# A folder that could not be listed made a sound template look damaged

**Who found it.** An independent check of disk faults.

**How it showed.** An agent started while the listing of `templates/` failed, though its files opened. It called a sound file damaged and withdrew its record, so a plain `template delete` removed the last copy.

**The cause.** For a file that it has not found, the agent makes up a label from the record. The file's own label says more, and any difference counted as damage.

**The fix.** Such a file stays unreadable, and so guarded, until a listing has found it.

**What it cost.** Nothing.

**The test.** `test_one_whose_folder_cannot_be_listed_is_not_called_damaged`.
