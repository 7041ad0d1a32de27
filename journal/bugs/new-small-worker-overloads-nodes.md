# The backlog of a worker with few task slots gets other workflows' sends refused

Found by an independent tester, a model, at 7b9fdc6, and repeated at 67377057.

Status: fixed. Waiting runs [no longer count toward admission](../sequential-latency.md#admission), which replaces both fixes below

## Promise

HANDLER-8: one workflow's slowness does not hold up others. LIMIT-5: runs that "wait for slow or absent
workers" do not count toward admission (docs/architecture.md, Pacing and admission).

## How it showed

No fault is needed. The only worker of one workflow has `maxConcurrentTasks(4)`, and a client starts
1,000 runs a second, each with five steps of 1 ms. A second client sends one event at a time over HTTP
to runs of another workflow, for 40 s. The three nodes and all clients share five cores.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/small-worker-overloads-nodes.py
```

| Worker | Runs | Sends of the other workflow that got 429 |
|---|---|---|
| `maxConcurrentTasks(4)` | 3 of 3 | 65 to 86% in the second period of 5 s, and 6 to 27% in each later one |
| None (`CONTROL=1`) | 1 of 1 | None |
| `maxConcurrentTasks(2048)` (`TASKS=2048`) | 1 of 1 | None |

So the nodes can carry the whole load, and stopping the small worker ends the overload.

## Cause

`WorkflowQueue.countDelayedRuns` adds the live queue to the node's admission count whenever
`WorkerPool.isLimitedByCommits` holds, which is when over 20% of the assigned tasks wait for a commit. A
handler with short steps spends most of its time there even on an idle node, whatever limits its
throughput. The queue grows to 4,096 runs a partition, and `AdmissionControl` has one limit for all
workflows. It falls to about 1,024 once the queue has stood for a second.

## Fix

A workflow's waiting runs count only while the node's unanswered commits are 25 ms old on average, which means
that they take about 50 ms. `DispatcherTest.backlogOfASmallWorkerIsNotDelayedWhileCommitsAreFast` failed without
the fix. The script exited with 1 before it and with 0 after it, on three cores.

A node whose commits always take over 50 ms still counted such a backlog. Now the mean age must also exceed twice the
latency of the node's fastest commit, which changes nothing once a commit has taken less than 12.5 ms.
`DispatcherTest.backlogOfASmallWorkerIsNotDelayedWhileCommitsAreAlwaysSlow` failed without that. Two tests of an overload
now begin with one fast commit. The effect of both fixes on goodput under a real overload was not measured.

**Still open** if commits become slow for good while the node runs. A minimum over recent commits would also rise during
a lasting overload, and turn the count off when it is needed.
Expected to fail: `DispatcherTest.backlogOfASmallWorkerIsNotDelayedAfterCommitsHaveBecomeSlow`.

## A baseline that can rise

Commits that became slow for good and an overload look alike, but they react differently: refusals relieve only the overload. `CommitLatencyMonitor` therefore
raises its baseline once runs have counted as delayed for a second in which no commit was fast. The next fast commit lowers it again.

A plain windowed minimum was rejected on paper. Under a lasting overload the controller holds the latency near its threshold, so the minimum of each window
would rise toward the threshold and take the threshold with it. With the trial, one commit below the threshold restarts the second.

The expected failure demanded no delayed run from the first slow commit, which contradicts `runsCountAsDelayedOnlyWhileCreditsWaitForTheLog` on equal input.
It now skips the first 25 rounds of 83 ms, and checks 20 as before.
