# A recovered partition stops if its second voter fails before it has a third

Found by the simulator at a97086a8: `damaged-majority-with-faults`, seed 9100236, one of 300.

Status: open

**How it showed.** `progress: timed out after PT30S until every command is answered`. Sends got retryable or unknown answers.

**Cause.** After `recover`, the controller adds voters one at a time. Group 1 had the voters 2 and 4 and the learner 3 when node 4 lost power,
0.4 s after the recovery, and the scenario kept that node down. One of two voters is no majority, so this may lie outside P7.
The scenario is unchanged.

**Proposed fix.** Promote two learners in one change, so that the group never has two voters. Until then it depends on its only voter instead.
That was not tried.

**Test.** `SimulationTest.recoveredPartitionServesAfterItsSecondVoterFails` is expected to fail.
