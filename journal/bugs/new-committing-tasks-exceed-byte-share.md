# Runs with large inputs and quick steps take all task memory from other workflows

Found by an independent tester, a model, at 8bf1b795. Release ea95f00 has it too.

Status: fixed

## Promise

HANDLER-8 and WAIT-9: one workflow does not hold up others, and a timeout reaches its handler within 5 s.

## How it showed

There is no fault. Three nodes have one worker with the default settings and a heap of 512 MB. It executes 50 exports, each with an
input of 900 KB and 20,000 steps. A wait of another workflow times out.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/committing-tasks-exceed-byte-share.py
```

| Input, step | Runs | Timeout to handler |
|---|---|---|
| 900 KB, 1 ms | 2, and 1 at ea95f00 | No task in 40 s |
| 900 KB, 20 ms | 1 | No task in 40 s |
| 1 KB, 1 ms (`CONTROL=1`) | 1 | 19 ms |
| 900 KB, 60 s (`STEP_MILLIS=60000`) | 1 | 16 ms |

## Cause

From reading: `WorkerSession.isWithinShare` skips the share of bytes if `usage.executingCount` is 0. A committing task does not count as executing,
but keeps its bytes. Whenever all of a node's exports commit together, it sends another, until the worker has no credit in bytes left.
The time slice releases none of them, because most handlers are free.

## Fix

The share of bytes applies to all held tasks. Only the estimated share of tasks is skipped while none executes.

## Test

`CreditSharingTest.committingTasksCountAgainstTheShareOfBytes` failed without the fix. In the script, the timeout now reached its handler after 51 ms.

## What remains

Long runs that hold their workflow's whole share delay its other runs until one of them waits or ends. A second tester, a model, ran 30 with
900 KB each on a heap of 512 MB: 0 and 8 of 12 small runs completed. Before the fix 12 did with steps of 1 ms, and 7 with steps of 200 ms.
The time slice applies only to handlers. Extending it to memory was not tried.
`HandlerSchedulerTest.taskThatHoldsAllMemoryBecomesOverdueAfterItsTimeSlice` is expected to fail.

## The time slice for memory

A task that has used its time slice is now released between two steps if over half of the worker's task memory is in use, and it holds at least an even
share. That alone would not do: the node sent a released task again before all others. Now only a task without progress keeps its rank.

Thirty runs of 900 KB and twelve small ones of the same workflow, on a heap of 512 MB. One run each, on a busy machine:

| Step | 0.3.0: small runs completed in 20 s; steps of the large ones | Now |
|---|---|---|
| 1 ms | 0; 229,944 | 12, within 1.0 s; 99,850 |
| 200 ms | 0; 3,328 | 12, within 2.1 s; 3,113 |

The large runs pay with a replay after each slice, which is much with thousands of quick steps and no recorded loop. The simulator ran on the same
cores during the second column, so the first row overstates that cost. The expected failure passes unchanged.
