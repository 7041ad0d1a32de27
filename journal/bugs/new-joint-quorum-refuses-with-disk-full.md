# A partition in a joint configuration answers `disk_full` although a quorum has space

Found by an independent tester, a model, at d1b54075.

Status: fixed

## Promise

LIMIT-6: starts and sends get `disk_full` only until leadership moves to a majority with space.

## How it showed

One of four nodes is drained. The receiver of its replicas is killed while a partition has both as voters, and the
drained node's disk then has under 600 MiB free. The other two nodes are healthy and have space.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/joint-quorum-refuses-with-disk-full.py
```

| The receiver is killed | Runs | Result |
|---|---|---|
| During the joint configuration | 2 of 2 | 8 of 120 sends get `disk_full`, 30 s later and in the other run 150 s later |
| Before the drain (`CONTROL=1`) | 1 of 1 | All are accepted |

Killing the nearly full node ends the refusals, so the partition does not depend on it. No data is lost.

## Cause

`PeerLinks.hasQuorumWithSpace` compares the voters with space with `Membership.getQuorumSize`, which is three of four.
Since 2e89a0af, the two voters that are not joint voters are a quorum by themselves. Without a spare node, the move gets
no other target, so the joint configuration lasts until the receiver returns.

## Fix

`PeerLinks.hasQuorumWithSpace` uses `Membership.isQuorum`. `getQuorumSize` had no other caller, and is deleted.

The other counts of a majority were read and left:

- `Reconfiguration.leaveJointConfiguration` needs the majority of all four, which is the quorum of the next configuration.
- `Topology.hasLiveMajority` and `Controller.markUnelectableGroup` count the former voters, of which every joint quorum
  has a majority. So they never call an available group unavailable.
- `GroupRecovery.refuseIfMajorityExists` counts all four, but also refuses if any replica leads. Only during an election
  can it permit a needless recovery, which then keeps the most complete log of a quorum.

## Test

`ReplicationTest.votersThatAreNotJointAreAQuorumWithDiskSpace` failed without the fix. The script exits with 0.

## Cost

None.
