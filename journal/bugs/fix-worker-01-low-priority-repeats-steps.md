# Lowered thread priorities repeated steps and delayed timeouts

Found by an independent tester, a model, in the fix of [history-01](history-01-computing-steps-starve-heartbeats.md). No release had it. Promises: STEP-3, WAIT-9.

Status: fixed

**How it showed.** A one-core worker had 160 blocked steps beside two that computed. Up to 147 of 600 steps repeated, and timeouts were up to 13.6 s late.

**Cause.** Blocked steps counted too, so pool threads got nice 19, and starved beside any thread or process of normal priority.

**Fix.** The worker changes no priority. In the same case no step repeated, and the longest delay was 107 ms.

**Test.** `StepThreadTest.stepAmongManyBlockedOnesHasThePriorityOfItsProcess`.

**Cost.** The event loop waits longer for a core during a backlog of steps that compute. See [worker-cpu.md](../worker-cpu.md).
