# A large cluster that starts, or loses its poller, has no cluster time for long

Found by an independent tester, a model, at d1846202 (F3). Promise: P7.

Status: fixed

## How it showed

After a power loss of all 204 nodes, none acknowledged a send for 26 s, and most became ready in one second. All had logged "No cluster time".

## Cause

From reading, and shown in a model with 1,000 nodes and handshakes of 5 ms, where no node had time after 15 s. A node needs a connection to half the cluster before its poll
can succeed. It opened them all at once, and gave up if no majority answered within 1.5 s. Five more nodes tried in each half second, so every node was busy with the
handshakes of pollers that would give up. The first poller's second turn came after a tenth of a second for each node: 20 s at 204 nodes, and 100 s at 1,000.
The death of the poller began the same search, beside the live load.

Above 400 nodes, a vote also expires between two polls. All nodes then asked the poller twice a second: it sent 22,945 messages in 10 s, in place of 4,100.

## Fix

A poller goes on while more members answer, and yields to a result, not to a mere poll. Five nodes begin in each period of polls, not in each tick. A broadcast opens eight connections
at a time (`ConnectQueue`), since a connection that is not established in 2 s is closed. A node asks the poller only if it lacks peers.

A wrong step: at first a node that yielded kept its open poll, whose results then stopped the other poller too.

**My fix broke clusters of over 500 nodes.** It lengthened the cycle of turns beyond the number of ranks, so 1,000 nodes that started together had no poller for eight minutes.
The test had 1,000 nodes when it failed without the fix, and I reduced it to 500 before I saw it pass. The run on 1,000 nodes found that, at a cost of about 120 core-hours. The turns now span the cycle.

Not built: a tree of pollers, which would spare one node 2,000 handshakes but adds each level's round trip to the interval.

## Test

`ClockPollerTest`, whose three cases failed before with 1,000 nodes. The start now has 200, 700 and 1,000, and the others have 500. `ConnectionMessengerTest.aBroadcastConnectsToFewNodesAtATimeAndDelaysNoOtherChannel`.
[The runs on many machines](../fleet-0.5.0.md) have the real figures.

## Cost

Without a majority of nodes, each candidate polls twice in place of once.
