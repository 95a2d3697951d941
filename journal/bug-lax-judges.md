# The judges were laxer than the promises

**How it showed.** An independent check read them beside the promises. None of the stricter judges has found a defect.

**The cause and the fix.** Each judge had a wider limit or exemption than its promise. The table gives both, and the judges are their own tests.

| judge | it allowed | it now asks |
| --- | --- | --- |
| A trial, in `faults/trial.py` | 5 s of silence of every VM. | 1 s of every resident that no fault stops, and after a single fault of every mover, until the destination has asked to commit or the source needs etcd and lacks it. |
| P4 in the simulator, in `deadlines.cc` | 5 s for any VM that had ever had leave. | 1 s on a short path until the commit has won, if the source has had etcd for the last 2 s. |
| P10 in the simulator, in `standstill.cc` | 150 s without progress. | A minute without a new low, by the source's clock and its count of what is left. |

A trial measures the machine's own delays, with a sleep and a write to the disk (`faults/lateness.py`), and allows twice those that fall within a silence.
In 171 trials on a machine with a load of 100, the longest silence that was left over was 0.46 s.

The minute cannot be judged from the page tables alone. We tried, and 25 of 1,500 seeds of the random planner failed, since the source counts what it has sent and audited, and looks five times as often.
So the 150 s by the page tables stay as well, against a source that counts wrongly. Like the source, the judge lets the clock stand for as long again after a cut, up to `--resume-within`,
while the drain makes up for it. The planted bug `long-patience` adds ten seconds, and is caught.

**Two judges were stricter than the promises,** and have been corrected.

- Seed 920000661 wanted a `stall_ms`, although the word had come through etcd before it came over the link.
- Seed 920010793 let a resident wait for a list of arrivals that a dead guest held back, but not a stopped one. P6 lets it wait from leave on.
  `GivingWay.AResidentWaitsForAListThatAStoppedGuestHoldsBackUntilTheLinkIsLost` plays that.

**Cost.** There is none outside the tests.

Seed 443 once had the judge object to a leave that was sound: etcd had come back and taken the source's write since the judge's last patrol. It now looks again as the leave is sent.
