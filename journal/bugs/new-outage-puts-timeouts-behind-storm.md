# After a short outage, timeouts wait behind another workflow's storm

Found by an independent tester, a model, at c182902c.

Status: fixed

## Promise

WAIT-10 and HANDLER-8: the timeouts of other workflows overtake a storm. [The fix of K19](k19-timeout-behind-a-storm.md) covers only entries in memory.

## How it showed

One workflow had a storm. Another, on its own idle worker, had 20 timeouts a second for 10 s. Two of three nodes got SIGSTOP for 3 s.

| Waits in the storm | Other timeouts that reached their handler over 5 s after the recovery | Longest delay |
|---|---|---|
| 600,000 | 10 of 200 | 9.2 s |
| 1,000,000 | 7 of 200 | 16.8 s |

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/outage-puts-timeouts-behind-storm.py
```

## Control run

The longest delay is 103 ms without the pause (`CONTROL=1`), 412 ms without the storm (`STORM_SIZE=0`), and 77 ms if only one node is paused.

## Cause

From reading: the upcoming cursor of `DueQueue` leaves entries that are over 1.5 s overdue to the backlog cursor, whatever their group.
That cursor reads slot by slot, and only while the buffer is at most half full. So it reaches them at the pace of the storm.
[Tasks starve](new-evicted-tasks-starve.md) behind the same cursor.

## Fix

The upcoming cursor of the timers reads overdue entries too, and the buffer evicts from the largest group.

## Test

`StormTest.shortWaitOvertakesAStormIfBothFallDueDuringAnOutage` failed without the fix.

## Cost

After an outage, a leader reads the index entries of an overdue storm twice.
