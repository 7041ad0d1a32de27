# After a suspension, a timeout fired early or its deadline moved

Found by an independent tester, a model, on ea95f00.

Status: fixed in 0.4.0 by [confirmed deadlines](../confirmed-deadlines.md), also without a worker. The rest of this note describes 0.3.0.

| Case | Cause | Now |
|---|---|---|
| Both clocks of a leader stop for 0.3 s, and a timeout is early | The upper bound is extrapolated | The frame that opens the wait has the worker's bound. If that is beyond the node's, the node asks its peers before it stamps an entry |
| The only peer's clocks both stopped, and a timeout is 10 s early | Two matching clocks count as proof that nothing lags | A wall clock that a worker confirms outranks that peer |
| A deadline moves by the catch-up | It must, or the timeout would be early | The [witness](replication-07-late-after-suspension.md) ends the lag before waits open |

**Open.** All three remain if no worker was attached before the suspension and kept running.

- A clock round for each entry that opens a wait would fix the first. It was not built: it adds a round trip to most commits.
- The second equals one fast wall clock with a node down. Covering it makes that fault, which has no effect today, extend timeouts. Not built.
- No fixed deadline suits both a suspension and a wrong step.

**Cost.** A worker whose clock runs fast costs a node at most one clock round each 0.5 s.

**Test.** `WitnessTest`; its cases `…WithoutAWitness` are expected to fail. The tester's script: the first two cases pass. It exits
with 1 for the third, whose worker starts only as the nodes are suspended. With one wait before the suspension, that deadline moved by 0 ms.

## Executions that look alike without a witness

1. Both clocks of a leader stop for 0.3 s between two messages, or nothing happens. Its readings are equal until the next message, so no
   interval of bounded width is right in both. This rules out only a local fix. The clock round for each entry remains untried.
2. Node 3 is down. Nodes 1 and 2 are suspended for 10 s and node 2's wall clock stops too, or node 1's wall clock steps by 10 s.
   The first needs a possible lag, and TIME-2 promises that the second has no effect. An attempt disabled `Agreement.limitPossibleLag`.
   The expected failure then passed, but `SuspensionTest.wrongClockOfOneOfTwoSurvivorsIsNoPossibleLag` and
   `possibleLagEndsWhenWrongStepIsCorrected` failed. From reading, one clock's error of any size would also enter the stamps of
   `DeliveryFence`. It was reverted.
3. All machines are suspended for 10 s, or all wall clocks step by 10 s. A timeout of 20 s then starts at cluster time T. It is due at
   the true time T + 30 s in the first and T + 20 s in the second. A fixed deadline is 10 s early in one, or 10 s late in the other.
   The script's third case is this pair: its worker attaches only after the suspension, so all clocks, disks and messages are equal when the deadline is
   first shown. Showing T + 20 s breaks P6 in the first, and anything above T + 25 s breaks P7 in the second. No system keeps P6, P7 and a fixed deadline.

At 6b4c81d0 the first two cases of the script pass, with 0 of 108 timeouts early, and in the third the deadline moves by 9,950 ms.
