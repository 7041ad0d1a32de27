# A node that missed a correction brought the old epoch back

A lead of an earlier review. A developer, a model, reproduced it in `ClockSimulation`, and not on real processes. Promise: TIME-4.

Status: fixed in 0.4.0 by [explicit corrections](../explicit-time-corrections.md): readings of a lower epoch are ignored. The rest of this note describes 0.3.0.

**How it showed.** Time was set back by an hour while one node was cut off. That node rejoined and took the corrected time, but all nodes took its epoch.
A worker's bound from before the correction then confirmed a wrong step of the wall clocks, and time was an hour ahead at once.

**Cause.** The higher epoch won, and an epoch is the time at which it began, which a correction can lower.

**Fix.** Only nodes whose times agree within 1 s plus their uncertainties merge epochs. A node that is set back by over 1 s discards its own.

**Test.** `WitnessTest.nodeThatMissedACorrectionDoesNotRestoreItsEpoch` failed with 3, 5 and 9 nodes without the fix.

**Cost.** A node that was set back has no epoch until the next clock message.
