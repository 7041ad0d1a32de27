# Sends wait over 5 s while saturated replicas pass leadership around

K59. Found by the simulator before 0.4.0 (`zone-saturation`), and listed by an independent tester, a model, at d1846202. Promise: an answer within 5 s.

Status: fixed

## How it showed

2 of the seeds 7100 to 7159 had a command that waited 5.0 and 5.3 s. Admission alone allows the slowest node 3.2 s.

## Cause

A follower must execute a log before it can lead, which doubles that group's work, and uses the read queue of the follower's own groups. Three rules did so without spare capacity:

- A follower whose backlog had just emptied began on the logs of all slow leaders at once, ten in these seeds. That made it slow itself.
- It then gave its groups to a busy node, which `BacklogHandover` made return them, every 0.3 s.
- A saturated node kept executing the groups that it was preferred for, without ever becoming stable enough to ask for them.

Also, peers counted as busy only by their CPU, so a node whose peers were saturated with reads gave all its groups to one of them at once.

## Fix

A follower extends to a further log only while it keeps up with the earlier ones. A slow leader transfers only to a follower against which it is slow too.
A node with a backlog prepares for no preferred group, and counts as busy for its peers. Queued groups move one at a time.
[Handing over a backlog](../prepared-handover.md#one-log-at-a-time) has the figures.

## Test

`ScenarioTest.commandsAreAnsweredWithin5SecondsWhileSaturatedNodesBecomeSlowInTurn`, which was expected to fail.

## Cost

A leader whose reads hang loses its busy groups one after another, 0.3 s apart for each follower. Beside busy peers, that begins after 3 s instead of 1 s. Leaderships are not balanced towards a node that has 0.3 s of entries to apply.
