# A run-to-run send does not find a receiver that started before it

Found by an independent tester, a model, at 5edcf149. It is a regression of 9cdf18ad.

Status: open

## Promise

CHILD-1, CHILD-2 and P8.

## How it showed

Cluster time is 45 s ahead. Two of five nodes are paused while the other three restart with corrected clocks, although the documented correction stops all.
Receivers start there. The three are then paused, the two resume, and 22 of their runs send to those receivers. The two are paused again, and resume 4 s after the three.
In 2 of 2 runs all 22 sends got `run_not_found`, although each receiver's start was acknowledged before its sender learned its ID.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/send-misses-earlier-receiver.py
```

## Control run

All 22 are accepted with right clocks (`CONTROL=1`), and by a build from before 9cdf18ad in 2 of 2 runs.
So are they without the last pause, presumably because attempts from before the rewind arrive first, and with a correction of 5 s.

## Cause

From reading: `Rewinds.findEpochAfterDelivery` assumes that a commit before its partition's rewind precedes the new epoch everywhere. But two nodes hold the old time
and keep committing after the epoch has begun on the others. `Rewinds.isStartedInEpoch` then refuses every receiver of that epoch.

## Failed attempt

Set `precedes_time_epoch` only if the commit preceded the epoch. The epoch's value is the corrected time of its start, which could be compared with the send's stamp
less the rewind. A rewind is smaller than the correction by the partition's outage, so that comparison errs toward delivery.

With that comparison, all 8 seeds of `SendAcrossCorrectionTest` failed. A pending send is among the last entries before the stop, so its stamp less the
rewind follows the epoch's start in the documented correction too. The attempt was reverted. 9cdf18ad stays, because the bug that it fixed
needs no mistake of the operator.

`DeliveryFenceTest.sendOfAPartitionThatMissedACorrectionFindsAnEarlierReceiver` is expected to fail.
