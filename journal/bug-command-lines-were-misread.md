# Command lines were misread

An independent check of the command line found it at f4877fe.

**How it showed.** Five cases, each with a script's unset variable.

- `empty-force-gives-up-vms-and-last-copies`: `--force=` was force.
- `empty-variable-leads-to-the-default-fleet`: an empty `CARAVAN_ETCD`, or an empty folder's name, chose the real fleet.
- `empty-hook-ends-a-roll-as-done-and-frees-a-failed-host`: `--exec ""` was a roll without a hook.
- `empty-hook-swallows-dry-run`: `--exec= --dry-run` was a real roll.
- Without its quotes, `--exec $HOOK --dry-run` did the same. Reading the parser showed that one, and that it also makes nothing of `,` and `[]`.

**Cause.** CLI11 takes an empty value for none, gives a switch its default, and lets a flag take any next word. Our own fields then use the empty text for "not given". Two flags had been guarded one by one.

**Fix.** `cli/command_line.cc` reads the words once before the parser does, and the variables after it. A validator on each option would not do: by the time that it runs, `--force=` has become `true`, and `--exec=` has eaten its neighbour. `--etcd`, `--certs` and `-o` still take their last value, which wrappers rely on. An empty `XDG_` variable still counts as unset, as its standard says.

**Cost.** A script that passed `--reason ""` or `--to ""` must leave the flag out. A value that looks like a flag needs `=`.

**Test.** `src/cli/command_line_test.cc` walks every flag of every command.
