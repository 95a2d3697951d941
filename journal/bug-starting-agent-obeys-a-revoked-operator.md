# A starting agent obeyed a revoked operator

An independent check of 411e67d reported it.

Case: `security:starting_agent_obeys_a_revoked_operator`.

**How it showed.** An operator who was revoked while an agent was down called it as soon as its port opened. The call dumped one VM and deleted another.

**Cause.** A call was vetted when it came in, which was before the agent had read the list, and then waited for the agent to open.

**Fix.** `OpenCalls::run` checks the caller again after that wait. The agent also reads the list before it settles migrations or reads tombstones, and not after.

**Test.** `test_a_call_that_waits_for_an_agent_to_start_is_checked_against_the_list` in `tests/cluster/test_revocation.py`.

**Cost.** Each call parses its caller's certificate once more.

An independent check only read the code that vets a call and starts an agent, and found no way round the fix.
