# If the leader of slot 0 had no location, backups stopped without a cause

**Found by:** an independent tester, a model, at d1846202.

**How it showed:** The other nodes showed `behind` without a `failure`.

**Cause:** Only a coordinator reports failures, and a node without a location never coordinates.

**Fix:** A node whose backups are behind asks the replicas of slot 0 once in each interval, and shows the refusal of one without a location. Nodes of 0.4.0 answer that request too.

**Test:** The scenario `backed-up-location-faults`.

**Cost:** Three messages for each node and interval, while backups are behind.
