# A replica with an obsolete configuration became leader

Found by an independent tester, a model. Promise: P8, P1.

**How it showed.** A node restored from the time when it was the only voter, and a removed replica whose former peers had been emptied, each acknowledged sends that were then lost.

**Cause.** A unanimous vote won over whatever configuration the candidate had.

**Fix.** A configuration changes only through a quorum of its voters, so [the rule for lost voters](replication-03-emptied-majority.md) also proves that it is current. A copied only voter is a lost quorum. It keeps running, so a leader of the newer configuration can refill it, and `recover` can force it.

The first version of the rule counted only the newest membership. Two lost voters of three were then no quorum beside an uncommitted promotion, although they could have committed entries without it. The membership before an uncommitted one now counts too (`RecoveryTest.uncommittedPromotionDoesNotHideALostQuorum`).

**Cost.** A one-node cluster needs `mailrun confirm-disk` or `recover` after a restore, a copy or `chown -R`. `mailrun dev` treats a copy of all its directories as a fork. A volume snapshot from the one-node time [remains undetectable](replication-01-volume-rollback.md) without a witness directory.

**Test.** `StaleDiskTest.copyOfAnOnlyVoterWaitsForTheOperator` and `RecoveryTest.lostQuorumElectsNobody`. The tester's script exits with 0 for both triggers.
