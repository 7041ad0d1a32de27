# Forks with one name deleted each other's backups

**Found by:** an independent tester, a model, at d1846202.

**How it showed:** Two clusters were moved with `mailrun fork site-2`. A restore of one loaded the runs of the other.

**Cause:** The cluster ID derived from the name alone, and objects are named by it.

**Fix:** The ID has a digest of the original's ID. Forks of one cluster with one name, and forks that 0.4.0 made, can still share an ID. So a manifest has the fork tokens of its nodes,
and a coordinator neither continues nor prunes the manifests of another fork. The first to write a manifest with tokens keeps the location, and the other's status names the cause.
Naming the objects by a digest of the tokens was rejected: the tokens change as nodes are replaced, and the chains of 0.4.0 would not have been continued.

**Test:** `ForkIdentityTest`, `ForkTokensTest`.

**Cost:** New forks have the ID `fork-NAME-of-DIGEST`. Manifests have a new field. Manifests that two forks of 0.4.0 have already mixed cannot be told apart.
