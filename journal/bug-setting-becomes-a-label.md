# A setting at the end of `agent.toml` became a label

**How it showed.** An independent check of Caravan as operators run it added one as the guide says, and it had no effect (`field:a-setting-becomes-a-label`). It was known as K50.

**The cause.** The packaged file ended in `[label]`.

**The fix.** A setting's name under `[label]` is an error. The file [cannot change](bug-upgrade-asked-about-settings.md). It came with [the refused work](refused-work.md).

**The test.** `test_a_setting_is_not_taken_for_a_label`.

**What it cost.** A label with a setting's name must be written as `label.name`.
