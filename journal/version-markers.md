# Version markers in a rolling deploy

## Problem

In 0.1.0, `getVersion` took the latest version whenever the history ended at the call. But a history
ends there also while an old worker is inside the next step. `DeployTest` showed three faults on that
release: a replaced step ran in both branches, a step after an inserted one got a second idempotency
key, and old workers parked the runs that a canary had marked.

## Who may have passed this point?

Version 0 is always safe, but a run that gets it skips the new code, such as a sanctions check. If new
runs get 0 now and then forever, the old branch can never be deleted. Only the last option was built.

| Option | Drawback |
|---|---|
| Commit before every step | Doubles the commits of the main job |
| Take 0 after any lost task or leader change | Workers crash all the time, so 0 never ends |
| Remember the builds in the leader's memory | A new leader must assume the worst, so 0 never ends either |
| Store the build in the run, and commit when it changes | Runs outlive deploys, so nearly every task pays a commit |
| Log the builds of each partition | It is coarse: a loss counts for every run that was runnable then |

The last costs one entry before a build's first task in a partition, one for each change that the build
turns out to have, and one after it has left. It can still give 0 after a rollout, if an earlier build
has the change but never recorded it in that partition, and then loses a task. Release 0.5.0
[removed that guess](declared-changes.md).

The first design left version 0 unrecorded, as before. That is wrong: the leader may learn later that
the earlier build has the change, and the next task would take the other branch. So 0 is a marker, which
code without the call skips. `retireVersion` writes a marker that is skipped in the same way.

## Routing

Declaring the markers in the workflow's definition would route without a wasted replay, but programs
written for 0.1.0 declare nothing. Instead a worker declines a history with a marker that it lacks, and
the leader tries other builds before it parks the run.

At first it tried only the builds of its own workers. With one canary among 9 to 24 nodes whose leaders
restart, 39 of 100 `canary` seeds parked a run. Nodes now gossip a sighting for each build, and ask for
a worker of any build that has not declined the run. Gossip of markers was the first idea, but a node
learns that a build has a marker only when that build records it, so a restarted node, or a rollback
build that only replays it, would announce nothing.

News needs time, so a declined run also waits until its leader's term and its own runnable time exceed
the gossip's worst delay: 4.5 s with three nodes, and 10.5 s with 1,000. That rule keeps no state for
each run. Its cost is that a rollback to the previous build parks marked runs that much later.

## Keys

Both schemes use one formula, with either the position or the name's occurrence as its number. They agree
on a generation's first step, so choosing a scheme costs a commit only if that is a parallel group.

## Cancellation

A step's backoff was an ordinary sleep, so a cancellation ended it and dropped a refund. It is now a
shielded wait. A cancelled attempt of a cancellable step is recorded as one to retry, and its unshielded
backoff delivers the cancellation. That needed no new kind of entry.

## What the simulator detects

Each bug was planted alone, and the `deploy` scenario ran 300 seeds.

| Planted bug | Failed seeds |
|---|---|
| The worker ignores earlier builds | 40 |
| A backoff is not shielded | 279 |
| An announced at-most-once step is repeated | 177 |
| An unknown marker parks the run at once | 131 |
| A new leader assumes no lost task | 0; then 7, once a leader died together with a worker |
| The leader expects a worker pool for each logged build | 105 |

The last was a real bug, which stopped a node in `DeployTest`. The scenario had passed 2,200 seeds with
it, and now restarts the nodes while no worker is up.
