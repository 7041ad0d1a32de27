# A Python run that waited for a limit during the SDK's upgrade parked at a later replay

**Found by:** an independent tester, a model, at 81079d5a. Promise: UPGRADE-1. A regression of 6406340d, which no release has.

**How it showed:** A worker of 0.4.0 decoded a date as a `datetime`, and reached a step with a rate limit. The upgraded worker executed that step. The next replay parked, because the event did not fit its type.

**Cause:** With a permit, the code before the step is a replay, so the new worker was lenient at the end of the history. Its commit then set `strict_host_position` to that position, so later replays were strict there.

**Fix:** A commit has `has_strict_host` only if it begins after the last position at which its execution was lenient. The next commit sets a later position. A replay that is lenient at `strict_host_position` itself
would have been simpler, but lenient for the input of every new run.

**Test:** `StrictHostTest`.

**Cost:** Replays of such a run stay lenient for the entries of that one commit.
