# A run that continues as new after the upgrade waits for the conversion of all other runs

Found by an independent tester, a model, at 7e28daf0. Promises: PROGRESS, UPGRADE-1. No answer was wrong.

Status: fixed

## How it showed

A node of 0.1.0 with idle runs of 500 steps is upgraded. 3 s later, six other runs continue as new, and then complete at once.

| Idle runs | 3,000 steps since the last event | 6,000 steps |
|---|---|---|
| 5,000 | 0.4 to 0.8 s | 1.2 to 4.8 s |
| 20,000, twice | 0.6 to 0.9 s | 7.3 to 33.7 s |

```sh
MAILRUN_HOME=$PWD MAILRUN_OLD_HOME=7311692_CHECKOUT BASE_PORT=21000 journal/reproductions/read-search-waits-for-conversion.py
```

## Cause

Since 4c7aab00 the next generation gets no task until purges have finished [the search](upgrade-12-last-read-no-dead-letter.md)
of the history. They share one queue with the sealing and deletion of all long runs of the partition.

## Fix

Searches have a group of their own in `RetentionService`, and a new purge time announces each one to the leader.

## Test

`RetentionServiceTest.searchAfterContinueAsNewOvertakesTheConversionOfOtherRuns` failed without the fix.

## Cost

One more long purge can be in flight. From reading, not run: the index stores no group, so a search that a change of
leader interrupts waits its turn once, or until the run's next command.
