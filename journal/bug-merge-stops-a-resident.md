# A resident stayed stopped if its agent died while its template was being merged

**How it showed.** An independent tester of the core found it. Two groups brought one template to a host at once, and its agent was frozen or killed just afterwards. A VM that needed no frame answered nobody until there was a new agent.

**The cause.** `TemplateMerger` stops a guest for every 128 pages that it replaces, and that stop did not lapse, as those for dumps and clones do.

**The fix.** The guest ends the stop by itself after 250 ms. An agent that thaws later finishes its slice, which is safe, since both frames have the same bytes and the guest can write to neither.
The guest may be reading an old frame just then, so those stay pinned until it has next been seen stopped.

**The test.** `TemplateSharing.AMergeStopsAGuestOnlyForAMoment` fails without it. The simulator cannot freeze an agent within a slice, so the test shows only that the stop would lapse, and no test of the project reaches the pins.

**What it cost.** Each slice wakes its guest once more, which was not timed.
