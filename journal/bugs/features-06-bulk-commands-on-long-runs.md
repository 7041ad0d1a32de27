# Commands, commits and queries of long runs stalled all sends and timeouts

Found by independent testers, models: bulk resets and erasures at d1846202 (features/06 and K71), and bulk resumes, large commits and floods of queries at 2c9687ad0.
Promises: BULK-3, WAIT-8, and "live sends stay fast whatever else is happening".

Status: fixed

## How it showed

| Trigger | Effect on other runs |
|---|---|
| A dry run of `reset` on 700 runs of 4,000 steps, or an erasure of 700 archived runs | Sends took 2.6 s |
| `resume` of 1,000 parked runs with 9,000 entries | Sends took 29 s |
| 1,000 commits of 4,000 markers | Sends took 6.9 s |
| 2,000 connections that list the events of one run | Timeouts were 7.4 s late |
| 8,000 duplicates to a run with 1,000 keys | Sends had a p99 of 1.5 s |

## Cause

Every limit counted requests. An entry had up to 512 commands, each of which could decode 10,000 history entries. Thousands of queries could wait on the one thread that also scans timers.
Each send decoded its own copy of the record for its prefetch.

## Fix

[Requests are charged by their cost](../request-cost.md), in batches. The commands of one entry share the prefetch of their run. The CLI counts only those attempts of a batch that make no progress.

Review lead 5, a scan of the change journal on the store's writer, was already paged (`KeyNameDeletion`).

## Test

`PacedRequestsTest`, and `prefetchOfADryRunCostsWhatItsSearchDecodes` and `commandsOfOneEntryShareThePrefetchOfTheirRun` in `CommandCostTest`.
They replace the expected failure `costOfADryRunDoesNotDependOnTheLengthOfTheHistory`. That demanded one particular fix, a field that ends the search, which would not have helped a run with a handled failure, a position or an erasure.

## Cost

An operator's command waits for its run's record before its proposal. One for a large run can be refused as `unavailable` after 1 s, which clients repeat.
The thread that reads for queries no longer works while the loop answers them. No format changes.
