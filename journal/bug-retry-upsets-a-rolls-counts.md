# `fleet retry` upset a roll's counts, and a dry run passed over a window

An independent check of rolls found these three in 0.1.0.

**Two hosts were out of service with `--max-unavailable 1`.** A retry makes an interrupted host pending, and pending
hosts were not counted, though this one was still cordoned and down. It now counts until its new turn ends, and needs no
further place to begin that turn. If it stays down, it holds its place until `--return-timeout` and then fails, as a host
does that never returns from its hook. That wait is the cost. The test is
`RollTest.CountsARetriedHostAsUnavailableUntilItIsDoneOrHasFailed`.

**After a retry of one of two failed hosts, `fleet resume` halted at once.** A resume forgave failures only if it found
the roll halted, and the retry had made it paused. An incomplete roll had the same fault. Now whichever order reopens a
roll forgives them. The test is `RollTest.GoesOnWhenOneOfTwoFailedHostsIsRetried`.

**The dry run of an open roll never ended on a machine without its window's time zone.** The model's roll paused itself,
and the loop waited for its end. That had stopped when each site became a roll of its own, with no window. But the plan
then took the window as always open, where the real runner pauses. The dry run now fails, and names the zone. The test is
`Schedule.DoesNotForecastAWindowThatThisMachineCannotRead`.
