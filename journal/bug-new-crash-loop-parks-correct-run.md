# A crash loop of workers parks a correct run for ever

Found by an independent tester, a model, at 7e28daf0.

Status: open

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

## Why it is open

Nodes and workers observe the same if the step itself halts its process 2 s after each attachment, so no rule parks only that run.
The periodic retry would end a wrong guess, and would let a run that does kill workers kill one every 10 to 16 minutes.
The requirement is that such a run stays parked until the build changes or an operator resumes it, so the retry stays off.
The run's failure says so, and `mailrun resume --all` ends the parking.

## Test

`DispatcherTest.crashLoopWithAnotherCauseParksNoRun` is expected to fail.
