# One wide parallel group made the steps of other workflows run one at a time

Found by an independent tester, a model, at feafd355d. A regression of 4329283da.

Status: fixed

**How it showed.** Beside a group of 300 steps on a heap of 1 GiB, 100 steps of 1 s completed at one a second.

**Cause.** The first group of a name starts whatever its size. Its reservation of 300 MiB exceeded the budget, and left none for other names.

**Fix.** Each name counts against the others with at most three quarters of what larger reservations leave. A cap at three quarters of the whole budget
would fail with two such groups. Ordinary reservations count as before.

**Cost.** Beside a group above its share, the others may reserve a quarter of the budget. Each further such group divides that by four.

**Test.** `StepPacerTest.parallelGroupsAboveTheirShareLeaveMemoryForOtherNames`.
