# A worker kept tasks that waited for a pacer, beside an idle worker

Found by an independent tester, a model, in the fix of [fix-worker-03](fix-worker-03-paced-steps-delay-timeouts.md). No release had it. No numbered promise.

Status: fixed

**How it showed.** 600 runs had a quick step and then a paced one. 30 s after a second worker had attached, it used 2% of its core while 247 steps had not begun.

**Cause.** A task with a committed entry was released only if the handlers were at their limit.

**Fix.** A task that has waited 500 ms for its pacer is always released. The second worker then used its whole core.

**Test.** `CreditTest.taskThatAwaitsItsPacerGoesBackAfterACommit`.

**Cost.** While no worker can start such a step, its run is delivered and replayed about every 750 ms, as those without a commit already were.
