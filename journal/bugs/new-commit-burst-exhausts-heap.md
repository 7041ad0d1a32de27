# Step results that return together exhaust the heap of a node

Found by an independent tester, a model, at e02860d.

Status: fixed

## Promise

LIMIT-7: a heap of 1.5 GiB serves any number of runs, and large inputs, events and histories do not
exhaust it (docs/configuration.md, Resources).

## How it showed

2,500 runs each have one step that waits for an external system and then returns 900,000 bytes. Four
workers with default settings and `-Xmx12g` execute them. When the external system answers, the node
exits with status 3 and `OutOfMemoryError: Java heap space`. No fault is needed.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/commit-burst-exhausts-heap.py
```

| Cluster, on four cores | Result |
|---|---|
| One node | It exited in 2 of 2 runs, within 20 s |
| One node, with the same returns spread over 40 s (`CONTROL=1`) | All runs completed, 1 of 1 |
| Three nodes, 3 to 8 workers, 3,000 to 6,000 runs | No exit in 4 runs, three of which were stopped after about 40 s. In those, 1,110 to 1,141 MiB of the usable 1,343 were live after a full collection |

The one run on three nodes that was left to finish executed 6,219 steps for 3,000 runs. Nodes probably
survive there because they become slow and give up leaderships, which drops their queues.

## Cause

Memory is limited per item, and not reserved (from reading). Commits bypass `AdmissionControl`, because
they "have bounds of their own". Those bounds are the workers' credits, which count the bytes of tasks
and not of commits, and add up over all workers. `OutcomeLimiter` covers only the answers.

`AssignmentTable.submit` puts each commit of up to 4 MiB into the unbounded `Proposer.queue`. The
replica takes 8 MiB of unapplied entries. `refuseQueued` needs a whole second without a proposal, so it
never runs while the partition makes progress. `ClientSession` goes on reading meanwhile.

## Fix

`Dispatcher.submit` charges each command of a worker to a budget of the node until it is answered: 64 MiB for
commands above 16 KiB, and 128 MiB for all. Beyond that it answers `OVERLOADED`, and the worker keeps the task and
repeats the command after 100 ms. Workers of 0.1.0 are exempt, because they would drop the task.

`DispatcherTest.commitsBeyondTheMemoryLimitAreRefusedUntilEarlierOnesAreApplied` fails without the limit, and the
script exits with 0. The cost is that a refused commit is transmitted again.
