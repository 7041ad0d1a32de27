# The check for changed values takes exponential time on a cyclic object graph

Found by an independent tester, a model, at 138f7b7.

Status: fixed

## Promise broken

Jackson's annotations apply (VALUE-2), and a return completes the run (HANDLER-1). The second release completes both runs.

## How it showed

14 depots have `@JsonIdentityInfo` and an `equals` by ID, and each lists the others as neighbours. A handler that returns the
graph, and one whose step returns it, do not finish. The runs show `running` and no failure. From reading,
`MailrunClient.start` and `send` run the same comparison on the caller's thread.

## Runs

`journal/reproductions/object-graph-comparison-never-ends.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Case | Runs | Outcome |
|---|---|---|
| 13 neighbours each | 2 | Neither run ends, after 15 s and 30 s |
| A ring (control) | 1 | Both complete |
| 13 neighbours each, at ea95f00 | 1 | Both complete |

## Cause

`ValueComparison.compareFields` remembers only the pairs on the current path (`ancestors`), so it walks every simple path of
the graph, here about 13! of them. The second release stopped at `equals` and did not check results. It needs a set of all
pairs that have been compared.

## Fix

The comparison remembers every pair that it has visited. A difference discards the pairs that were visited since the
differing one, because a set goes on to try other matches. The set takes memory for each object during the comparison.

## Test

`AnnotatedClassTest.completeObjectGraphIsComparedOncePerObject` failed without the fix. The script exits with 0.
