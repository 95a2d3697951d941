# A change of flags stopped another operator's runner

An independent check of 411e67d reported it.

**How it showed.** `fleet:change_of_flags_stops_another_operators_runner`.

**Cause.** The seal was taken to say whose the runner is, but a standby that took over left it as it was.

**Fix.** A runner seals the roll as it takes over, so the change is refused, as the guide says. A standby follows options that any operator has signed.

**Test.** `test_flags_are_not_changed_under_a_standby_that_has_become_the_runner`.

**Cost.** After another operator has run a roll, its first operator must name the hook again to go on with it.
