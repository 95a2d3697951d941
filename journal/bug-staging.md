# Frames for checkpoints starved a resident

An independent check of 411e67d reported it.

Case: `memory:staging_starves_a_resident`.

**How it showed.** A VM that was not moving waited for a frame for as long as a paused migration was open, although its host was below its cap.

**Cause.** The source sets frames aside to stage checkpoints in. Only a destination's reservation could be reclaimed.

**Fix.** The `Lender` gives them up too, half at a time, and takes what is free again at each handover. A checkpoint that then finds no frames ends its loan, as it always did.

**Test.** `Hindered.APausedMigrationKeepsNoFrameFromAResident`.

**Cost.** A source that its own VMs fill can be left unable to lend, and its drain then has to stop the VMs for the commit.

**Checked.** An independent check found that the frames could no longer be reclaimed once a round of `--commit each` had waited for its word without a link, although later rounds set them aside again.
Whatever sets them aside now offers them too (`Hindered.NorDoesOneThatHasWaitedForAWordWithoutALink`). Giving them up after leave was only read: it can abort the drain, and ends no copy.
