# A restore reordered Kafka records

**Found by:** an independent tester, a model, at d1846202.

**Symptom:** A running connector sent its backlog to the restored cluster, ahead of the records that the restore had lost.

**Cause:** Neither the process nor its commits knew which cluster had the earlier records.

**Fix:** Each commit has the cluster's ID. A process closes its client when the ID changes, and a partition whose commit has another ID gets no lease.
Setting the offsets clears the ID.

**Test:** `ConnectorTest.sendsNothingAfterTheOffsetOfAnotherMailrunCluster`. Only the tester's script covers the change under a running process.

**Cost:** After a restore, forwarding waits for the operator.
