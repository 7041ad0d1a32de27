# Timeouts are early if NTP takes over a minute after a suspension

Found by an independent tester, a model, at 8edfeafe.

Status: fixed

## Promise

P6 and TIME-8. The README excepts only a suspension during which no worker keeps running. docs/time.md names the minute, but not its effect.

## How it showed

Both clocks of three nodes stopped for 20 s, while a worker kept running. After 70 s with two runs a second, eight timeouts
of 40 s started. The wall clocks were then set, and all nodes restarted to end the lag, as docs/time.md advises.
Each timeout fired after 20.0 s (2 of 2 runs). From reading, the end of the 15-minute quarantine does the same without a restart.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/suspensions-with-running-worker.py late-step
```

## Control run

`CONTROL=1` waits 5 s instead of 70 s, and the timeouts last 40.1 s. With an idle worker none was early after 70 s or 135 s.

## Cause

From reading: `TimeWitness.recordBound` takes 60 s of contradiction for a correction of time, and drops its bound. The possible lag of
[the earlier fix](new-early-timeouts-beside-witness.md) then ends, so a later wait records none, and the catch-up does not move it.
NTP clients commonly poll every 64 s or less often.

## Fix

The minute applies only if the nodes' time has decreased. Otherwise the worker keeps its bound
for 20 minutes, which exceeds NTP's longest default poll interval.

## Test

`TimeWitnessTest.boundOutlastsTheLongestNtpPollIntervalIfTheNodesTimeDidNotDecrease` failed without the fix. The tester's
script exits with 0.

## Cost

After [a correction that is shorter than its downtime](new-worker-keeps-corrected-time.md), running workers make the nodes report a possible lag for 20 minutes, which
adds 50 ms to timeouts.
