# `examples/drain.py` ignored a lifted cordon

An independent check of earlier fixes found it.

**How it showed.** The host was uncordoned during the drain, and the example exited with code 0.

**Cause.** `CheckEmpty` leaves the cordon to its caller, and the example cannot ask the registry.

**Fix.** The example asks the agent to check it, by the field `needs_cordon`. At first a cordon that was only a roll's passed, and the roll then filled the host. So the registry now tells an agent whose its cordon is.

**Cost.** The example fails while the registry is away.

**Test.** `test_a_host_checks_its_cordon_for_a_caller_that_cannot`.
