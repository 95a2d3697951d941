# A pick during a hook hid the loss of a last copy

**Found by** an independent check of the operator's tools.

**How it showed.** `template pick` gave a name to other bytes while a hook wiped the only holder of the former ones. The roll ended as done.

**Cause.** The roll had noted the template by its name alone, so the other bytes passed for it.

**Fix.** It notes the digest too, in `template_digests`. The field `templates` stays as programs know it.

**Cost.** A roll's record is some 70 bytes longer for each template of each host.

**Test.** `test_and_so_does_one_that_wipes_bytes_which_a_pick_has_untagged_meanwhile`.

The first fix kept the digest of the earliest attempt, and so failed a host whose template was replaced before a retry. Each attempt now notes it anew: `test_but_a_template_that_is_replaced_before_a_retry_is_not_lost`.
