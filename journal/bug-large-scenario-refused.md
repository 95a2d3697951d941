# A large scenario could not be applied

**How it showed.** An independent tester of the clients found it. `scenario apply scenarios/lineage.toml` failed above a third of its size, with gRPC's words "Received message larger than max". 411e67d could apply it.

**The cause.** A request to make VMs names every merged page, and the [fix for exhaustion](bug-exhaustion.md) had limited each message to 4 MiB.

**The fix.** The command line sends a request of over 1 MiB as a stream of pieces. The agent reads those only once it knows that the caller is an operator, so a viewer or a stranger can take no more of its memory than before.
The last piece says that it is the last, so a request that is cut short makes no VM.

**The test.** `test_a_set_may_have_more_merged_pages_than_one_message_holds` fails without it.

**What it cost.** The API has one more call, `CreateVmsInPieces`. An agent that lacks it is sent the whole request, as before.
