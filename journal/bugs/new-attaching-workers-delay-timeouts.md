# Workers that start one after another delay timeouts by 10 s after a restart

Found by an independent tester, a model, at 4ac430fa.

Status: fixed

## Promise

P7 and WAIT-9: outside a storm, a timeout reaches its handler within 5 s once a majority is healthy.

## How it showed

Three nodes and their worker are killed, as in a power loss, and 40 timeouts fall due. The nodes restart. Once they answer,
16 new workers start, one every 0.7 s, without TLS. The last timeout reached its handler 10.0 to 10.1 s after the first worker had
attached, in 3 of 3 runs, although the workers were idle.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/attaching-workers-delay-timeouts.py
```

Earlier versions of the script started the first worker sooner or later, and showed it in 2 of 4 runs.

## Control run

It took 1.1 s with one new worker (`CONTROL=1`), and 0.7 s with all 16 at 1a0c20e6.

## Cause

The log lists the dead worker as a possible holder of tasks, so only a timeout can close the `ReclaimWindow`. Since 4ac430fa every
worker that attaches extends the `ReconnectPeriod`, up to 10 s, also a new process that can hold no task. The open window holds the
whole backlog. From reading, that includes timeouts that this term decided before their workflow had a worker.

## Fix

A worker says in its hello that it has never received a task, and then does not extend the period. The log's list would not do, since it
is bounded, and a node may lead nothing yet. [A delay remains](new-full-restart-repeats-steps.md) if earlier workers reconnect slowly and one is dead.

At first the flag also counted toward the identity of a worker, so a reconnection repeated steps. The scenario `step-connectivity` showed that.

## Test

`DispatcherTest.newWorkersDoNotExtendTheHoldForADeadWorker` failed without the fix. The script exits with 0.
