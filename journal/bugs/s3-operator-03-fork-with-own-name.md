# `fork` under the cluster's own name reported a hold, and changed nothing

Found by an independent tester, a model. Promise: FORK-1.

**Symptom:** A cluster that had been forked as `rollback` was returned to an older copy with the same command. The command reported held timeouts. After `confirm-disk`, a paid order timed out.

**Cause:** `Fork.applyTo` took every directory with the fork's cluster ID for a repetition of the command.

**Fix:** It is a repetition only while the directory has the flag that the node's first start clears, and its map holds timeouts. Otherwise the command asks for another name.
A new fork under the same name would have the cluster ID and the backups of the former one.

**Test:** `ForkTest.directoryOfAStartedForkIsRefusedUnderItsOwnName`. It replaces the tester's script, whose trigger is now refused.

**Cost:** A script that runs `fork` before every start fails from the second start on.
