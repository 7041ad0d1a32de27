# Any discarded send or backoff confirms version 0 of an unreached change

**Found by:** The tester of a fix, a model, after 2a8533a3.

**How it showed:** After a forced reset, a run got version 0 of a change that it had never reached, and skipped the guarded step. Its failure path had sent an event, and the change preceded a different send. A discarded backoff did the same before a `sleep`.

**Cause:** `TentativeVersions.hashOperation` takes names only from steps and waits. All sends have one hash, and a backoff has that of a sleep.

**Test:** `ResetVersionTest.unreachedChangeBeforeAnotherSendHasItsLatestVersion`.

**Fix:** `TentativeVersions` is deleted; [declared-changes.md](../declared-changes.md#resets) has the design and its cost. Only one build had executed the discarded entries, so the change was unreached and has its latest version.
