# A roll started with a flag that no drain takes

An independent check of rolls found it at f4877fe.

**How it showed.** `roll-starts-with-a-flag-that-no-drain-takes`: with `--bandwidth 500kbit` it serviced the spares, and failed all other hosts.

**Cause.** Only the agent checked a migration's options.

**Fix.** `fleet roll` calls the agent's own `check_options` first.

**Cost.** None is known.

**Test.** `test_no_roll_starts_with_a_flag_that_no_drain_takes`.
