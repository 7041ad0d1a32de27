# After a change of location, listed backups needed objects in the old one

**Found by:** an independent tester, a model, at d1846202.

**How it showed:** The new location listed complete backups, the status was healthy, and `restore --verify-only` named a missing object.

**Cause:** A node offers its finished export to any attempt with the same sequence number and parent. The coordinator published it without looking for its chunks.
The same happened after the newest backup had been deleted with its data.

**Fix:** Before it publishes, the coordinator lists the export's chunks in its own location, and leaves out each partition that lacks one. The rest is a partial backup, which
advances the sequence number. A chain that 0.4.0 has left incomplete is found by the verification, unlisted, and replaced ([design](../backup-verification.md)).

**Test:** The scenario `backed-up-location-faults`.

**Cost:** One listing for each backup. No protocol changes.
