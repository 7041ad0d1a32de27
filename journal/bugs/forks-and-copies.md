# Forks and unforked copies

Found by the models that wrote and reviewed `mailrun fork`; see [identity.md](../identity.md). Only the last was shown on real processes.

Status: fixed, under the assumption that block-level copies of all nodes are forked before they start. From 0.4.0, a copy that runs 0.1.0 is [refused at the handshake](../old-binaries.md).

| Bug | Cause | Fix | Test |
|---|---|---|---|
| Two sets of copies elected a leader each, and `fork` seeds 23663 and 93755 of ea95f00 never answered | Copies campaigned on their own configurations | `ForkElections`, described in identity.md | `fork-across-moves` |
| A fork that stopped early accepted a later fork with its name | Only the controller recorded the fork tokens, seconds after the first logs had grown | The poll collects the tokens, and repeats with them. A node stores them before it answers, and no replica campaigns before that | `ForkTest.forkThatStopped…` |
| A fork kept a split that no copied map had, and could give its group ID away again | Both halves were present, so they took precedence | A half that no map lists is discarded, and the parent resumes. The controller waits for that | `ForkTest.forkFollowsItsMap…` |
| A partition never resumed if a copy had a member that no copied map had. Found while writing the previous test | The longest log needed that member's answer | Such a copy is discarded if another one has only listed members | `ForkTest.forkResumesIf…` |
| A split that no map has is only in the uncommitted end of a copy's log | The poll shows applied splits | The poll also shows logged splits. The copy truncates its log there, and the controller waits for that | `ForkTest.forkFollowsItsMapIfOneCopyHasLogged…` |
| Unforked copies of all nodes, whose names lead to each other, serve as the cluster | They have the same bytes and get the same messages as a cluster that restarts on new machines, which must serve | None exists | `ForkTest.unforkedCopies…` shows that they serve |
| An unforked copy that runs 0.1.0 passes a client port | It sends no node hello. Its forwarded requests equal those of a client | From version 3, a delivery needs a node hello or a sender position. The requests of its own clients still pass, as any client's do | `ForkTest.deliveryWithoutANodeHello…` |

**Cost.** A fork resumes one poll and one file write later. A discarded copy's newest changes are lost, like those after any copy.

## A copy that runs 0.1.0 forwards its clients' requests

```sh
MAILRUN_HOME=$PWD MAILRUN_OLD_HOME=7311692_CHECKOUT BASE_PORT=21000 journal/reproductions/first-release-copy-forwards.py
```

**How it showed.** The copy was still running after 20 s, and the cluster started all 4 runs that were sent to the copy.

**Cause.** 0.1.0 ignores `Handshake.fenced`. `FirstReleaseFence` stopped only banned nodes. The test passed because its copy
had the process ID of 0.1.0 and the current messenger.

**Fix.** `FirstReleaseFence` also stops a copy of a running node. The script exits with 0, and the copy with 70.
The first case of `ConnectionMessengerTest.fencesACopyOfARunningNodeOfAnyRelease` now demands that, and failed before.

**What no rule can fix.** The copy forwards until it sends a replication message to an upgraded node that reaches the original. A silent
address must not fence, since the sender may be the original behind a one-way fault. So `ORIGINAL_DOWN=1` still exits with 1. The client
port cannot refuse those requests. In 7311692, `Node` and the SDK's `ClusterSession` use the same `ClusterClient`, whose hello has only
the token and the cluster ID. Without tokens, an SDK of 0.1.0 on the copy's machine sends the same bytes from the same address, and must be served.
Expected to fail: `ForkTest.requestForwardedWithoutANodeHelloIsRefused`, which therefore cannot pass while that SDK is supported.
