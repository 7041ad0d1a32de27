# Step results that return together exhaust the heap of a node

Found by an independent tester, a model, at e02860d.

Status: open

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

## Proposed fix

Charge `CommitTask` and `FailTask` to a byte budget of the node until they are applied. Above it, answer
`OVERLOADED` and leave the assignment executing; `TaskManager.onResponse` already repeats such a commit.
Pausing the connection instead would need the worker's timeout to be suspended too.
