# `vm pause` succeeded although the VM had not stopped

We knew of it from the work that ended with 09f7980.

**How it showed.** By reading. A process that was frozen in the middle of a step was called paused after 5 s, and could finish the step later.

**Cause.** `set_paused` marked the VMs, waited, and ignored how the wait had ended.

**Fix.** It stops them first, and marks them only once all have stopped. Otherwise it lets them go on, and fails with the name of one that has not.

**Test.** `Pause.FailsAndPausesNothingIfAProcessIsFrozenInAStep`.

**Cost.** A VM that is frozen in a step cannot be paused, and those that are named with it stand still for the 5 s. One that is frozen between two steps, as nearly all are, is paused as before.
