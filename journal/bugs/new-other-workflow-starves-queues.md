# An unrelated workflow makes timeouts and whole partitions starve

Found by an independent tester, a model, at c182902c.

Status: fixed

## Promise

HANDLER-8, HANDLER-10 and END-2, and the weighted fair queuing of docs/architecture.md. The worker has no spare
capacity, so P7 permits a delay, but the same worker serves each timeout within 1 s without the other workflow.

## How it showed

There is no fault. A worker with 4 tasks executes 60 runs that repeat a step of 50 ms. 20 more runs of that workflow time out.
Another workflow, on its own worker, has 50 runs that sleep for about 125 ms in a loop.

| Nodes, tasks, step | Timeouts without a handler after 30 s | Steps per run | Longest wait for a task |
|---|---|---|---|
| 1, 4, 50 ms, twice | 19 and 19 of 20 | 3 to 106 | 11.4 s |
| 3, 8, 100 ms | 18 of 20 | 0 to 196 | The whole 30 s |
| 1, 64, 500 ms, with 200 runs | 0; the latest took 3.0 s | 5 to 53 | 8.6 s |

The effect shrinks as the worker grows. With the default of 2,048 tasks, 3,000 runs and steps of 10 s, no timeout was late.
The longest time between two steps of a run was 38.9 s, and 20.7 s without the other workflow.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/other-workflow-starves-queues.py
```

## Control run

`CONTROL=1` starts no run of the other workflow. All timeouts reach their handlers within 149 ms, or 989 ms on three nodes,
and no run waits over 1.6 s for a task.

## Cause

From reading: all flows of a node share `Scheduler.virtualTime`, although they wait for different resources. While the flows of a
workflow wait for a credit, other flows advance that time, and `offerFlow` raises all waiting flows to it. That erases
their order. `compareFlows` breaks the tie by class and then by heap position, so the same live flow gets each credit.
A `BACKLOG_TASK` flow, which holds the timeouts, and the live flows of other partitions get almost none.

## Fix

A flow catches up with the virtual time when it is served, not when it is offered. Blocked flows keep their order, and still save nothing up.

## Test

`StarvationTest.blockedFlowsKeepTheirOrderWhileAnotherFlowIsServed` failed without the fix. The tester's script exits with 0:
every timeout reached its handler within 40 ms.

## Cost

While other flows advance the virtual time faster, blocked flows share credits equally instead of by weight.
