# One workload for features together

## Problem

Independent tests of d1846202 found 92 bugs around a sound core. Most lay where two features meet, and needed no fault. Each feature
had a scenario of its own, most of them outside the default rotation, and no scenario changed a retention. The fault runner had no
resets, replies, holds, closing times, erasure, feed or backups at all.

## Options

| Option | Result |
|---|---|
| Run the existing scenarios side by side in one cluster | Not built. Their runs are disjoint, so a key would still never meet a reset |
| Random programs and a model of the engine | Not built. The model would repeat the engine's rules, and so its mistakes |
| One handler that uses every feature, a random plan for each order, and checks that come from the manual | Chosen |

The driver is blocking code over `MailrunClient`. The simulator runs it on cooperative threads, and the fault runner on real ones.
All its state is in the trace, so a restored cluster continues a copy of the same orders. The checker reads only that trace.

## Bugs that it finds without their fixes

Each row is a scratch build of b59ead06 with this scenario, in which one fix is switched off: a predicate of `EarlierLogRules`
returns false, for all callers or only for the named class. Seeds start at 1, and a seed reports only its first violation.
The same build with no fix switched off passed seeds 1 to 40.

| Bug | Switched off | Seeds | Failed | First | Message |
|---|---|---|---|---|---|
| features/01 | `reservesKeysAtReset` | 12 | 7 | 1 | `RESETS`: the reset has refused the buffered payment, although it reopens its name |
| features/02 | The same run | 12 | 5 | 2 | `CLOSING_TIMES`: an event was accepted after the closing time, and no hold has lasted since then |
| trial/10 | `reservesKeysAtReset` in `KeyClaims` | 12 | 2 | 3 | `RESETS`: the reset succeeded without force; a buffered event has expired |
| trial/03 | `restoresWholeState` in `Resets` | 8 | 7 | 2 | `PROGRESS`: combined-5 is not shipped |
| features/03 | `restoresWholeState` | 8 | 1, and trial/03 in 6 | 7 | `UNREAD_EVENTS`: the last event that the failed order read, deposit, is not a dead letter |
| trial/05 | `reportsOnlyChanges` in `TimeoutHolds` | 8 | 8 | 1 | `FEED`: the feed has [started, closed, reset, release_timeouts, release_timeouts, closed, erase] of the order |
| features/09 | `reportsOnlyChanges` in `PartitionState` | 8 | 1 | 3 | `FEED`: the feed has [started, closed, reset, closed, closed] of the child |
| features/08 | `stopsResettableChildren`, and `assumesStoppedChildren` as in version 4 | 8 | 7 | 1 | `CHILD_POLICIES`: the child of the failed order is RUNNING |
| features/07 | The comparison in `GetReplyHandler` reverted | 8 | 7 | 1 | `REPLIES`: a repeated request has the wrong reply |
| features/04, backup/02 | `keepsReferencesWithHolders` | 32 | 12 | 2 | `KEY_DUPLICATES`: a repeated send is no duplicate, although its holder or its dead letter exists |
| backup/01, membership/04 | `recordsClosings` | 80 | 6 | 7 | `CLOSING_TIMES`: an event was accepted after the closing time, and no hold has lasted since then |

The bugs of each of the last two rows share a fix. In seed 25 of the first, the order is erased and has no dead letter, so only a
grown retention keeps it, which is backup/02. In seed 10 of the second, the restored cluster accepts an event that its source refuses, which is
backup/01. In seed 37 the event is accepted in the hold that follows a correction of time, which is membership/04.

## What failed

- The first version never found backup/01 or membership/04 in 40 seeds. Both need an order that gets no command between a release
  and the next hold, and the driver always sent one. The operator now also holds between two phases.
- Every 37th seed failed the check of determinism. The stack trace of the failed step contained the line of `SeedRunner` that had
  started the seed.
- The first rate limit, 20 a second for ten orders, could not be exceeded. It is now 4.
- Switching off `restoresWholeState` in only one of `Rewinds`, `ReadSearches` and `PriorStates` failed no seed, of 8, 4 and 4.

## Not covered

- sdk/09 needs a 17th label and two builds, which the orders lack.
- The checker shows that no buffered event expires early, but not that one expires in time. `key-expiry` does that.
- Steps take no time, so the concurrency limit is used but never reached. `limits` checks it.
- A backup is taken, and time is corrected, only between two phases. The restored cluster has no faults and no check of its feed.
- On real processes, backups are verified but not restored. The cluster is not held, because the other scenarios check P7, and time
  is not corrected.

## Results and cost

All on c6a9b4ad with this workload, one run each, on a loaded machine:

| Run | Result | CPU |
|---|---|---|
| `combined`, seeds 1 to 900: 15,810 checked orders, 681 restores, 486 corrections | No violation | 43 min |
| The new default rotation, 600 seeds | No violation | 22 min |
| The default rotation of 0.4.0, on that release, 450 seeds | No violation | 10 min |
| `verify faults` with 13 kinds of fault and 846 orders, without time limits | No violation | Not measured |

So the workload has found no new bug of the product.
