# `recover 0` without `--lost` hung for 26 s

Found by an independent tester, a model, on ea95f00.

**Symptom.** With the node of the lowest ID dead, a dry run of `recover 0` ended as unknown after 26 s.

**Cause.** The request went to the node with the lowest ID, dead or not, with the timeout of a whole recovery.

**Fix.** The asked node first calls all survivors, and names the silent ones if the coordinator is among them.

**Cost.** One more round of calls.

**Test.** `LostMajorityTest.refusesIfTheCoordinatorIsLostAndNotNamed`. The tester's script: exit status 0.
