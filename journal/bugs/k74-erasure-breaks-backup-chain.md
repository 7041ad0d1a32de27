# A backup copied slots in full after an erasure

**Found by:** the simulator, in `backed-up-erasure` 44000228.

Status: open, but that seed now copies 2 slots instead of 1,024

**Cause:** The change journal lists storage keys, and that of a reference item contains the name of the key to which its event was sent. A scrub deleted every row with such a key.
If no backup had read the row yet, an eighth of its partition lost its chain, even if no run in it was erased.

**Change:** The scrub rewrites the row. It removes only the keys of items that no longer exist, and lists their slots, which alone lose their chain. A node of 0.4.0 reads such a row as a gap.

**What remains:** The slot of an erased run that had received events through a key. Its increment would need a deletion of the old item, and so the name that must leave the disk.
A deletion of all rows of one run would need no name, but is a new element of the backup's format, and of its restore. It was not built.

**Test:** `ChangeReaderTest.scrubBreaksTheChainOnlyOfASlotWhoseKeyNameItRemoves`. `ScenarioTest.backupContinuesFromItsParentAfterAnErasureDuringItsOutage` is still expected to fail.

**Cost:** A scrub parses the journal, and reads each reference item of a key that it lists.
