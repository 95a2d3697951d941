# `examples/drain.py` ignored a lifted cordon

An independent check of the fixes for issue 48 found it.

**How it showed.** The host was uncordoned during the drain, and the example exited with code 0.

**Cause.** `CheckEmpty` leaves the cordon to its caller, and the example cannot ask the registry.

**Fix.** The example asks the agent to check it, by the metadata `caravan-check-cordon`. A cordon that is only a roll's still passes, since the registry does not tell an agent whose it is.

**Cost.** The example fails while the registry is away.

**Test.** `test_a_host_checks_its_cordon_for_a_caller_that_cannot`.
