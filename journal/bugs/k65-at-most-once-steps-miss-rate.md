# At-most-once steps used 76 to 89% of a rate across regions

A known issue of 0.4.0.

**Cause.** The permit also had to last for the commit of the step's start, and a longer validity lowers the rate.

**Fix.** The request says that its steps are at-most-once. The leader dispatches their task before the start time, by the shorter of the last
two durations from a dispatch to that commit. The worker holds the answer to the commit until the start time. A node that held it instead
could not keep its successor from answering a repeated commit at once.

| Simulated seeds of `limit-regions` from 5000, of both kinds of step | Mean share | Below 90% |
|---|---|---|
| Before, 8 seeds | 94% | Not counted. Seed 5006 was |
| No lead until a queue has two measurements, 32 seeds | 98% | 1. Each new queue missed its first permits |
| **Twice the round trip to the limit until then,** 48 seeds | 99% | 0 |

Dispatching as soon as the permit arrives needs no measurement, but an announced step would wait for up to 500 ms, and a crash in that time makes its outcome unknown.

**Cost.** An announced step waits for as long as its commit was faster than the estimate. `PermitRequest.announces_steps` and
`Permit.start_delay_nanos` are new in version 5. Workers of 0.4.0 get their tasks at the start time, as before.

**Tests.** `ScenarioTest.atMostOnceStepsUse90PercentOfTheirRateAcrossRegions`. `limit-regions` again requires 90% of all steps.
