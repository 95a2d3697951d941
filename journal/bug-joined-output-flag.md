# `-yo json` printed text

An independent check of 411e67d reported it.

**How it showed.** `caravan fleet roll -yo json` was accepted, and printed text.

**The cause.** The command line looked for `-o json` by hand, and did not know that short flags can be joined.

**The fix.** A command that parses takes the format from the parser. The search by hand is left for errors of parsing, and knows `-yo` and `-fo`. It costs nothing.

**Test.** `CommandTest.TakesTheOutputFlagJoinedToAnother`.
