# Some calls changed a host or read memory, and left no event

**How it showed.** An independent check of the API shut an operator out with `TakeRevocations`, and no event named the caller. A later one read part of a dump, and stopped the agent.

**The cause.** `TakeRevocations`, `ClaimHook`, `ExpectRestart`, `CheckTemplates` and `CheckEmpty` recorded nothing, nor did `certs publish`. A dump, a renewal and a revocation were recorded only at their ends.

**The fix.** Those calls are events whenever they change something. Rolls repeat them, so one that changes nothing is none. A dump is recorded before its first bytes leave, and the commands before they wait for hosts.

**The tests.** `test_each_call_that_changes_a_host_is_refused_to_a_viewer_and_is_an_event` fails for a method that it has not been taught. See also `test_a_dump_is_an_event_before_it_gives_any_memory`.

**What it cost.** A roll has up to four more events for each host, and a revocation one. A dump that fails halfway has two.
