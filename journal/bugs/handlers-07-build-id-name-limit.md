# The default build ID ignored the code of a large application

Found by an independent tester, a model. Promise: DEPLOY-5, DEPLOY-3.

**How it showed.** With 72 classes, a deploy that added `getVersion` kept its build ID, and a run executed both branches.

**Cause.** `BuildIds` stopped after 2,000 candidate names, and counted method names and string literals among them.

**Fix.** The traversal has no limit; each name is visited once. It also covers every class that the followed classes refer to, and follows records, so payload classes of other packages count.

**Cost.** A worker reads more class files at its start. The default ID of unchanged code changes once, with the SDK.

**Test.** Two cases of `BuildIdsTest`, which failed without the fix. The tester's script exits with 0.
