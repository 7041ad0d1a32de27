# A crash loop of workers parks a correct run for ever

Found by an independent tester, a model, at 7e28daf0.

Status: fixed by [retries at doubling intervals](../crash-retries.md), which replace the fix below

## Promise

HANDLER-4, HANDLER-5: only a failing handler parks its run, and a parked run is retried.

## How it showed

`reproductions/crash-loop-parks-correct-run.py`: the only worker is killed 2 s after each attachment, and a run's step takes 5 s.
After 8 kills the run was parked with `WorkerCrash`, and a healthy worker had not got it 40 s later, in both runs.

## Control

With 3 kills the run completes. Release ea95f00 parks it after 7 kills, and completes it at the first periodic retry.

## Cause

A loss counts against a run if it is the worker's only suspect and the worker survived about as long as the previous one.
That is a guess, and c7638579 made it permanent: no worker of that build gets the run until an operator resumes it.

## Fix

Before the attempt that would park the run, the leader checks whether workers also die without it. A worker of a crashed build gets
that attempt only once it has been attached for longer than the lost ones: their age plus their time with the run, at most four times
the latter, and at most 30 s. In a crash loop no worker gets that old. A run that does kill workers kills no more of them than before.

The required age never falls during a series of losses. Otherwise a run that kills a warm worker faster than a cold one would alternate
between the two, and no loss would resemble the previous one. The first two losses do not count, because the run is no suspect yet.

## Test

`DispatcherTest.crashLoopWithAnotherCauseParksNoRun` and `runContinuesOnItsBuildAfterACrashLoop` failed without the fix.
`runThatKillsEveryWorkerLateInItsStepIsParked` checks the opposite. The script exits with 0, after 15 kills.

## Cost

After four counted crashes, a run's task waits up to 30 s if all workers are new.

## Still open

A loop whose workers live for over 30 s, or for very different times, can still park the run. A worker that survives the check and
then dies like the others is what a guilty run causes too. A higher limit would delay tasks for longer, and above 60 s a referred worker
would leave the node first. A run that is parked with `WorkerCrash` must stay so until the build changes or an operator resumes it.
`DispatcherTest.slowCrashLoopWithAnotherCauseParksNoRun` is expected to fail.
