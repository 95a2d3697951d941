# A VM that seemed never to have moved ran twice

**Who found it.** An independent check of upgrades.

**How it showed.** An agent from before 0.1.0 lent a VM in a drain that aborted, and left a spare copy behind. That was revived by force while the upgraded source was cut off. Both then ran for good.

**The cause.** A copy with no trace of a migration was exempt from being stopped, and that agent left no trace. The exemption guarded against records that any host could forge.

**The fix.** The exemption is gone. It cost nothing, since the registry lets no host forge a record.

**The test.** `test_a_copy_is_stopped_though_nothing_on_its_host_shows_that_it_was_lent`.
