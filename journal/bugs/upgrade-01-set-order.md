# A recorded set changed its order in the upgrade

Found by an independent tester, a model, at ea95f00. Promise: UPGRADE-1, VALUE-1.

Status: fixed. In the case at the end, [the run parks](../ambiguous-replays.md)

**How it showed.** A handler shipped each item of a set. After the SDK was upgraded, it shipped one item twice
and another never.

**Cause.** The second release decoded some sets in another order than 0.1.0, and a history did not record the
rules by which its values were decoded.

**Fix.** The first commit of a worker of protocol 3 records a `CodecRecord` for the generation: the position
from which the current rules apply, and the rules of the entries before it. The SDK keeps the decoders of both
releases. `CodecRecords` infers the earlier rules from the key scheme, the marker kinds and the time of the
last 0.1.0 worker. A value without a later entry gets the current rules, unless a lost task of an earlier SDK
may have acted on it.

**Cost.** A run that a new worker has committed to goes to no earlier SDK. Each run record has one more field.

**Test.** `CodecVersionTest.setKeepsTheHashOrderOfTheFirstRelease`,
`onlyEntriesOfEarlierWorkersKeepTheirRules` and `uncommittedValueKeepsTheRulesOfTheLostTask` failed without
the fix. The tester's script exits with 0.

**Failed attempt.** The worker first inferred the earlier rules from the history in its memory. That includes the
task's own commits, so a second execution took them for commits of the second release, and the script still failed.
The node now supplies the evidence (`CodecRecordsTest`, `commitsOfTheTaskItselfDoNotChangeTheRules`).

**Limits.** From reading: if workers of both earlier releases served one generation at the same time, its
history may not show which one decoded a value.
The second release also forgets a 0.1.0 build that ends without a lost task, so that build's commits after the
nodes' upgrade count as its own.

**Still open.** Expected to fail: `CodecRecordsTest.commitOfAProtocol1WorkerAtVersion2IsNoProtocol2Commit`.

No fix is possible. At version 2, a worker of 0.1.0 or one of the second release commits a step of a run from 0.1.0, and
leaves. The second release sends no key scheme for such a commit. The replay needs the rules of whichever worker it was, but
`IndistinguishableHistoriesTest.commitsOfWorkersOfProtocols1And2` shows that the rows and the metadata are equal.
