# Members that went back to an earlier key passed for current

**Who found it.** An independent check of restores.

**How it showed.** The members got a new key, and were later reverted to images from before that. No recovery began, though a host knew better, and `host delete` took a host with a running VM for empty.

**The cause.** A stamp's seal was made with the members' present key alone. One that cannot be checked proves nothing, or any host could begin a recovery.

**The fix.** A stamp is sealed with the previous key too. And the members now [keep their key](bug-renewal-does-not-fit-the-members.md), unless an operator removes it.

**What it cost.** After a change of key, each stamp is 16 bytes longer.

**What is left.** Images from before two such changes still pass for current: `KnownDefect.ImagesFromBeforeTwoChangesOfTheMembersKeyDoNotPassForCurrent`.
More seals would only move that limit, and would let a stolen key begin recoveries for longer.

**The test.** `Stamps.ProveALossToMembersThatHaveGoneBackToAnEarlierKey`.
