# `list --overdue` ignored its filter in a mixed cluster

Found by an independent tester, a model. Promise: READ-4.

**How it showed.** With one of three nodes upgraded from 0.1.0, 16 of 30 runs with a timeout of 24 hours were listed as overdue.

**Cause.** A 0.1.0 leader ignores the unknown field.

**Fix.** `ClusterClient`, which serves the SDK and the HTTP API, discards the answer while its map has state machine version 1. The call ends as unavailable, and asks for the upgrade.

**Test.** `ClusterClientTest.overdueListingNeedsStateMachineVersion2`, which failed without the fix. The tester's script exits with 0.
