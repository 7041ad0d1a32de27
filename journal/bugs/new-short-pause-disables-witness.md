# After a short suspension, a running worker no longer ends the lag of a long one

Found by an independent tester, a model, at 99ee0a30.

Status: fixed

## Promise

P7, whose assumption in docs/guarantees.md holds: "A worker stays up across a suspension."

## How it showed

Three nodes are suspended for 1.5 s, and 70 s later for 20 s. All wall clocks are right, and one worker runs throughout.
Eight timeouts of 30 s that opened before the second suspension were 20.1 s late, in 2 of 2 runs. Without the first
suspension (`CONTROL=1`) they were 0.3 s late.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/suspensions-with-running-worker.py earlier-pause
```

## Cause

`SteadyClock.catchUpIfWitnessed` ignores a lag of up to 2 s, so that lasts 15 minutes. After 60 s, `TimeWitness` takes it for a
correction and adopts the lagging time, as does any worker that starts meanwhile. After the next suspension the worker's bound is
1.5 s behind the wall clock. That exceeds the tolerance of 1 s, so the node discards all the evidence.
A suspension within 60 s after a correction of time was missed too, because the bound is then ahead.

## Fix

A node steps as far as the worker's bound proves, if that is over 100 ms and the wall clocks have gained as much. The rest
stays a possible lag. So the first suspension ends too.

## Test

`WitnessTest.witnessEndsAShortLag` and `witnessEndsTheLagThatItProves` failed without the fix. The tester's script exits with 0.

## Cost

While a wrong forward step of most wall clocks is ignored, cluster time depends on the workers' monotonic clocks too.
