# Nodes give their leaderships away when a worker dies or a workflow is new

F4, K52 and part of K62. Found by an independent tester, a model, at d1846202. Promises: P7 and WAIT-9.

Status: fixed

## How it showed

On 204 nodes, nodes became `no_workers` 187 times: 98 times when the first runs started, and otherwise in bursts whenever one of a workflow's
two workers was killed. An exception for pending handshakes covered only a node's first worker, and made handlers 10 s late behind a proxy
that accepts connections and carries no data.

## Cause

A node took 1.5 s without a worker for a broken path. It cannot tell that from a worker that has hundreds of handshakes to do. And most nodes had
only one worker of such a workflow, so its death caused those handshakes.

## Fix

The verdict needs a worker's report that its attempt failed, and a node keeps two workers of each workflow that it uses. The exception is deleted.
[A thousand nodes](../thousand-nodes.md#evidence-of-a-broken-path) has the options.

## Test

In `WorkerDiscoveryTest`: `noNodeIsUnreachableWhileTheReplacementOfItsWorkerIsBusyWithItsHandshakes`, `deathOfOneOfTwoWorkersLeavesNoneOfAThousandNodesWithoutAWorker`
and `nodeIsUnreachableWithinFiveSecondsIfItsConnectionsCarryNoData`, which was expected to fail. `ReferralsTest` has the worker's side.

## Cost

Four new protocol fields. Each of the two workers of a busy workflow attaches to every node, instead of to about half of them.
While a workflow has a worker of 0.4.0, or the cluster a node, the old verdict applies without the exception.
