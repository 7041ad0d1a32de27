# A run-to-run send does not find a receiver that started before it

Found by an independent tester, a model, at 5edcf149. It is a regression of 9cdf18ad.

Status: fixed in 0.4.0 by [binding sends to instances](../deliveries-by-instance.md). The rest of this note describes 0.3.0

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

From reading: `Rewinds` assumed that a commit before its partition's rewind precedes the new epoch everywhere. But two nodes hold the old time
and keep committing after the epoch has begun on the others. `Rewinds.isStartedInEpoch` then refuses every receiver of that epoch.

## Failed attempt

Set `precedes_time_epoch` only if the commit preceded the epoch. The epoch's value is the corrected time of its start, which could be compared with the send's stamp
less the rewind. A rewind is smaller than the correction by the partition's outage, so that comparison errs toward delivery.

With that comparison, all 8 seeds of `SendAcrossCorrectionTest` failed. A pending send is among the last entries before the stop, so its stamp less the
rewind follows the epoch's start in the documented correction too. The attempt was reverted. 9cdf18ad stays, because the bug that it fixed
needs no mistake of the operator.

## Fix

A node that kept running can measure the correction, which the rewind only bounds: `NodeTime` carries its last time forward on the monotonic clock.
A leader logs that decrease with the new epoch, and the send carries it. A receiver of that epoch is then refused only if it started after the stamp less
the correction. The measurement is a lower bound, so an error favours delivery. In the documented correction no process survives, and nothing changes.

A first prototype named no epoch at all if the leader had kept running. The script passed in 2 of 2 runs, but a send from before the correction would
have reached later runs again.

## Test

`SendAcrossCorrectionTest.sendOfNodesThatMissedTheCorrectionFindsAnEarlierReceiver` failed with 16 of 20 seeds without the logged correction, among them
all 8 that it keeps, and passed with 120 of 120. `DeliveryFenceTest.measuredCorrectionOrdersASendAndAStart` has a start on each side of the commit.
The script exits with 0 in 2 of 2 runs.

## Cost

About 5 bytes in the first entries of such an epoch, in the partition's metadata, and in each send that was pending.

## Still open

A restarted leader has measured nothing. With the prototype, all 22 sends were refused if the script restarted the two nodes in place of their last resumption.
`DeliveryFenceTest.sendOfAPartitionThatMissedACorrectionFindsAnEarlierReceiver` was expected to fail; `AddresseesTest` replaces it.

If the machines reboot, no rule at the delivery can be right. Take these histories of five nodes:

| | A | B |
|---|---|---|
| Time is ahead by | 105 s | 45 s |
| Three nodes stop | at 0 s | at 60 s |
| The other two commit the send, and stop | at 30 s | at 90 s |
| The three start with right clocks, and the receiver starts | at 70 s | at 70 s, out of reach of the two |
| The two start with right clocks | at 100 s | at 100 s |

Each node reads the same clock values and stores the same bytes in both. A follows the documented correction and needs `run_not_found`, and B needs the delivery.
Only refusing the commit would avoid that, and with it the work of partitions that have a majority of replicas while half of all nodes are down.

Two cases have evidence that is not used: a peer of the restarted leader kept running, or a machine's uptime spans the correction. Entries have no uptimes until time may lag.
