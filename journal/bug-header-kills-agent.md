# One header ended an agent

An independent check of 411e67d reported it.

Case: `security:one_header_kills_an_agent`.

**How it showed.** A host, a viewer or a revoked operator began a call with the header `grpclb_client_stats`, and the agent aborted.

**The cause.** gRPC 1.51 aborts on that header when it copies a call's headers for a metadata processor, which is how the agent vetted calls.

**The fix.** The agent has no metadata processor. `ApiServer` vets each call in an interceptor, and every method begins by asking for that verdict. Calls of reflection,
which does not ask, are cancelled. A refused call is neither logged nor recorded as an event, as before.

**The test** is `test_no_header_ends_an_agent` in `test_hostile_input.py`. `test_every_call_of_the_api_refuses_all_but_an_operator` shows that no method forgets to ask.

**What it cost.** A refused call's request is now received and decoded before the refusal. [bug-exhaustion.md](bug-exhaustion.md) has the limits on that.

An independent check sent a running agent 28 names of headers with 17 values each, and five malformed bodies for every method. The agent lived, and went on answering.
