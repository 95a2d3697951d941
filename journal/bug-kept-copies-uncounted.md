# `caravan_kept_copies` was 0 while the source had the only copies

**How it showed.** A destination died between its list of arrivals and its word. The metric fell to 0, and so the alert `CaravanCopiesKept` cleared, once the source's agent had restarted or the copies had gone into quarantine.
An independent tester of the clients and metrics found it.

**Cause.** The metric counted the guests that a status shows in the phase `KEPT`. A new agent's status has no phases, and nor has a final one.

**Fix.** It also counts the copies themselves: those that an unconfirmed migration has left, and all that are in quarantine (`count_kept_copies`).

**Test.** `test_copies_count_as_kept_until_an_operator_has_dealt_with_them`.

**Cost.** A scrape takes the host's lock once more. The alert now also fires for copies that are in quarantine for another reason, which need an operator just as much.
