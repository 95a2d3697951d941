# The fault storm sent more bytes than its report explained

**Who found it.** CI, in `test_a_fault_storm_fetches_each_shared_frame_once` under the thread sanitizer, where the drain took 49 s.

**How it showed.** `wire_bytes` passed 1.03 times the footprint plus `pages_dirtied`. The test's limit was then widened.

**Cause.** Pages that are sent again after a loan has ended, or a link has been replaced, were in no figure of the report. We showed that on release 0.1.0, by stopping one agent again and again during the test's drain. Each row is one run.

| the agent that stands still | seconds | pages in no figure | bytes beside the limit |
| --- | ---: | ---: | ---: |
| The source's, for 90 ms in every 100 | 4.0 | 0 | 1.9 MB under |
| The destination's, likewise | 3.1 | 0 | 1.9 MB under |
| The source's, for 3.3 s at a time | 44.7 | 62 | 1.4 MB under |
| The destination's, for 0.5 s at a time | 40.6 | 5,994 | 23.7 MB over |
| The destination's, for 3.3 s at a time | 44.7 | 6,266 | 24.3 MB over |

Our first guess was that heartbeats and receipts outgrow the 3% in a slow drain. They do grow with time, but in no run did they and the headers take more than 1.3 of the 2.1 MB.

**The fix.** `pages_dirtied` counts those pages, which costs nothing. The last two rows now have no page that is in no figure, and end 1.3 and 1.4 MB under the limit.

**The test** has the limit of 0.1.0 again, and also allows no page beyond the report's figures. It once failed for another reason: the template had crossed before any guest ran, so there was no storm. It now holds the link to 2 Mbit/s, at which the template needs 17 s, until guests have faulted on shared frames and have shared a request.
