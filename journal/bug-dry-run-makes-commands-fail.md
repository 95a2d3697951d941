# A dry run made other commands fail

An independent check of 411e67d reported it.

**How it showed.** `fleet:dry_run_makes_commands_fail`. The error advised cancelling a migration that no command could find.

**Cause.** A dry run holds its VMs as a migration does.

**Fix.** The agent has a command wait for the dry run, and ends one that lasts for 10 s more. A VM in a dry run names no migration.

**Test.** `test_a_dry_run_makes_no_command_fail`.

**Cost.** Such a command takes a second or so longer.
