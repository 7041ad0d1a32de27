# A restart of all nodes under load repeats a few running steps

Found by an independent tester, a model, at c182902c.

Status: every known cause is fixed, but the runs with two workers were not reproduced. A delay that the fix causes is open.

## Promise

STEP-3: node restarts repeat no step.

## How it showed

Three nodes with TLS, a gateway, two workers and four senders shared four cores of a busy machine, at about 270 sends a second.
In two load runs, one restart of all nodes after SIGKILL repeated 3 and 6 steps, with their keys. These were running at the kill.
No fault was aimed at a worker then, but a stall for lack of CPU was not ruled out. The second run had seven restarts and no other fault.

| | First run | Second run |
|---|---|---|
| Replay of the logs | 1.7 to 2.4 s | 5.0 to 5.5 s |
| End of the other nodes' replays, after the first node's | 0.07 and 0.17 s | 1.9 and 2.3 s |
| Repeats, after the first node's replay | 0.96 s | 2.03 to 2.31 s |
| Another fault | A node was killed 0.34 s before the repeats | None |

## Runs without the bug

With 200 runs in a long step, 2 to 12 workers and no traffic during the restart, 29 restarts repeated nothing. Their replays took up to 4.5 s.
In two of them one node ended its replay 4 s before the others, which speaks against the first cause below.

## Possible causes, from reading

- `ReclaimWindow` closes 2 s after the election, which matches the second run. `AssignmentTable.checkReclaim` grants nothing while
  the leader is isolated, as it may be while its peers replay, but the window does not pause.
- `MIN_UPTIME_MILLIS` counts from the creation of `Dispatcher`, and the client port opens only after the replay. So a long replay
  leaves a worker 0.6 s for its handshake with a cold node.

## One cause: workers wait for their TLS handshakes

With three nodes and 120 workers on four cores, `reproductions/full-restart-repeats-steps.py` repeated 29 of 200 steps
in one run. The 360 connections took over 2 s, and the repeats began while the last of them were still opening.
`HandshakeLimiter` gives handshakes a quarter of the loop's time, but `ReclaimWindow` takes a missing worker for dead after 0.6 to 2 s.
This fits the runs of [core-check](../core-check.md), but not the runs with two workers above.

## Fix

No timeout closes the window while workers keep attaching to a node that has just started: until none has attached for 1 s,
and for at most 10 s after the first. The script then repeated no step in one run with three nodes, and in one with seven,
whose connections took about 7 s.

`DispatcherTest.holdLastsWhileWorkersAttachToAStartedNode` failed without the fix. Two tests of the ordinary window now let that
period end before their election.

## Second fix, for the runs with two workers

Those runs predate the first fix. Three more causes showed in `DispatcherTest`, each in a test that failed without its fix:

| Fix | Test |
|---|---|
| `MIN_UPTIME_MILLIS` counts from the opening of the client port | `holdAfterALongReplayCountsFromTheOpeningOfTheClientPort` |
| The window's timeouts omit the time in which the leader is isolated. They advance in ticks of 250 ms, so a pause counts as one | `holdDoesNotExpireWhileAnIsolatedLeaderRefusesReclaims` |
| For 3.5 s after the port opens, any pending handshake keeps the window open | `holdLastsWhileTheFirstHandshakesArePending` |

Which of them caused the tester's repeats is unknown. With two workers, no traffic and all processes on one core, 11 restarts before
this fix and 6 after it repeated nothing. Six of each ran beside three busy loops. The load runs were not repeated.

## Cost

If a worker has died meanwhile, a task from before the election can wait longer than the 5 s of WAIT-9. A repeated step counts as worse.
Two changes narrow that:

- After 3.5 s, attaching workers extend the wait only while the node has pending handshakes. A worker that has not even connected by
  then counts as cut off. Test: `holdForADeadWorkerEndsWithinFiveSecondsWhileOthersAttach`. `holdLastsWhileWorkersAttachToAStartedNode`
  had the same inputs and the opposite expectation, and now has a pending handshake.
- An extended window no longer holds the backlog's runs that became runnable in this term, such as timeouts that fell due during the
  outage. Earlier runs are then loaded twice, and wait for one checkpoint more. Test: `extendedHoldDelaysNoTaskOfThisTerm`.

**Still open.** A handshake names its worker only when it completes. While one is pending, a node observes the same whether the missing
worker is dead or behind that connection, so it must break either WAIT-9 or STEP-3 after 5 s.
`DispatcherTest.holdForADeadWorkerEndsWithinFiveSecondsWhileHandshakesArePending` is expected to fail.
