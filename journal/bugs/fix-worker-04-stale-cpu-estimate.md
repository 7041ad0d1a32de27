# A stale CPU estimate started four steps a second on an idle core

Found by an independent tester, a model, in the fix of [history-01](history-01-computing-steps-starve-heartbeats.md). No release had it. No numbered promise.

Status: fixed

**How it showed.** After 40 steps of 250 ms CPU time, 200 steps of that name only blocked for 30 s. They began up to 33 s late.

**Cause.** The estimate changed only when a step ended.

**Fix.** A second after the last measured step has ended, the rate is at least that of unmeasured steps. The longest delay was then 5.4 s.

**Test.** `StepPacerTest.highCpuEstimateAppliesOnlyWhileStepsKeepEnding`.

**Cost.** Such a burst still starts at 40 steps a second on each core, whereas 0.4.0 started it at once. See [worker-cpu.md](../worker-cpu.md).
