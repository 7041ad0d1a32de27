# The default build ID misses code behind an interface

Found by a developer, a model. Promise: DEPLOY-3.

Status: fixed

**How it showed.** A handler calls an injected implementation of an interface, and a deploy adds `getVersion` only there.
The old worker is killed during `ship-by-road`, and the new one executes `ship-by-air`.
`journal/reproductions/build-id-misses-interface-implementation.py` gave road, air at ea95f00. It gave road, road with
explicit build IDs, and with the fix. That is one run each.

**Cause.** `BuildIds` followed the references in class files, and none leads from an interface to its implementations. Both
builds had one ID, so the lost task did not count as one of another build.

**Fix.** Only a class that names `WorkflowContext` can call `getVersion`. `ClassPathScanner` finds all of those on the class
path, and the checksum starts from them too, sorted by name. It skips the packages of the JDK, of Mailrun and of its
dependencies. A class loader that exposes neither JAR files nor directories, or that is a child of the handler's, still
needs an explicit `buildId`.

**Test.** `BuildIdsTest.changesWithCodeThatOnlyAnInterfaceReaches`.

**Cost.** A worker without an explicit `buildId` reads the class path once. On a busy machine the ID took 62 ms with
Mailrun's `lib/` alone, and 6.5 and 7.1 s with 1,154 more JAR files of 544 MB. It was the same in all three runs.
