# Labels did not mean what was typed

An independent check of the command line found it at f4877fe.

**How it showed.** `second-selector-silently-replaces-the-first`, `labels-in-their-printed-form-make-a-rule-that-binds-nothing`, `label-with-a-carriage-return-escapes-its-rule` and `label-that-stays-is-recorded-as-removed`.

**Cause.** The parser of labels only looked for a `=`. What it let in was not what listings print, nor what the registry reads back.

**Fix.** `parse_labels` takes only text that reads back unchanged. It splits at each comma that a `KEY=` follows, and refuses an empty value and a second value for a key. `--remove` takes only keys.

**Cost.** A value cannot be empty, begin or end with a space, or hold `,KEY=`.

**Test.** `CommandLine.NoFlagOfAnyCommandTakesAKeyTwiceOrAControlCharacter`, `ALabelIsRemovedByItsKey` and `LabelsReadBackAsTheyArePrinted`.
