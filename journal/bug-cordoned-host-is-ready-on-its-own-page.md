# A cordoned host called itself ready

**Found by** an independent check of the page and the API.

**How it showed.** After a drain, the agent's own page and `GetHost` said `ready`.

**Cause.** The agent never set the state, and `READY` is the field's zero.

**Fix.** `OwnState` gives the state that the last heartbeat brought, to the page, the metric and `GetHost` alike. Without the registry it gives the new state `UNKNOWN`. The numbers of the enumeration could not change without breaking programs.

**Cost.** A heartbeat reads one more key.

**Test.** `test_a_cordon_is_a_metric`.
