# A running sender made a restore fail, and its sends were lost

Found by an independent tester, a model, on ea95f00.

**Symptom.** A client switched to the new, empty cluster and started runs in it. `restore` was refused, and forming the cluster
again discarded about 900 acknowledged sends.

**Cause.** Nothing closed the cluster between `init` and `restore`.

**Fix.** `cluster init --for-restore` puts `awaiting_restore` into the first map. Leaders then refuse every command, read and backup
as unavailable, whichever port it came by. The change of the settings that holds the timeouts clears it, once the restore has begun on all partitions.

Not built: clients that follow only a restored cluster. HTTP senders have no such memory, and clients must follow a cluster that is formed
again without a restore. A cluster cannot know without the option that a restore is intended.

**Cost.** One more option in the documented procedure.

**Test.** `BackupRestoreTest.clusterIsUnavailableBeforeTheRestoreBegins`, and a sender in the scenario `restore`.
The tester's script with `INIT_OPTIONS=--for-restore`: exit status 0.
