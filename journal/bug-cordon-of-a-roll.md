# A roll and the operators lifted each other's cordons

An independent check of 411e67d reported it.

**How it showed.** `fleet:roll_refills_a_host_that_an_operator_has_drained`, `fleet:hook_reboots_a_host_that_took_vms_meanwhile`, `fleet:roll_lifts_a_cordon_from_before_the_hosts_turn` and `fleet:roll_lifts_a_cordon_from_before_a_retry`. In the first two, VMs were lost in a reboot.

**Cause.** Both used one key. The roll decided once, from figures that could be seconds old, whether the cordon would be its own to lift.

**Fix.** A roll has a key of its own, `held`, and `host uncordon` refuses while that is there. It writes `cordoned` only for a host that has no cordon, and lifts it only if it is still in the roll's name. `host cordon` and `drain` put it in the operator's name, and `drain` looks at it again after it has found the host empty (`control/roll/cordon.h`).

**Test.** `tests/cluster/test_switching_off.py`.

**Cost.** A new key in etcd, which agents of 411e67d need not know. An interrupted host cannot be uncordoned until it is retried or accepted, or its roll is cancelled. The field `was_cordoned` has left a roll's JSON.

**Check.** An independent check read the code for a way to lift a cordon under a hook, or to have a roll lift an operator's, and found none. It also ran the four cases.
