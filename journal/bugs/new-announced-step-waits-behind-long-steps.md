# An announced at-most-once step waits behind long steps

Found by a developer, a model, at c182902c. Promise: HANDLER-8, HANDLER-10.

Status: fixed

**How it showed.** A node is paused for 4 s while a worker with one handler announces an at-most-once step. A step of 10 minutes
then takes the handler. The run had not moved 20 s after an idle worker attached, in 2 of 2 runs of
`journal/reproductions/announced-step-waits-behind-long-steps.py`. With an ordinary step (`CONTROL=1`) it completed.

**Cause.** The task [frees its handler](new-announced-steps-block-worker.md) during the outage. It could not be released, because
another worker would record an unknown outcome.

**Fix.** After 500 ms without a handler, the task records each step of the round as not started. That counts as no attempt. The task
is then released like any other, and the next worker announces the step again.

**Test.** `ThreadedWorkerTest.announcedStepThatFindsNoHandlerMovesToAnotherWorker`. The script exits with 0.

**Cost.** The history of such a step has an attempt with the failure type `StepNotStarted`, a backoff of zero and a second announcement.
