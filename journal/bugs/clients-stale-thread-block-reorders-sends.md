# After a skipped send, a pipeline on a thread pool was reordered

**Found by:** an independent tester, a model, on the code of 0.5.0. Promise: CLIENT-2. The client of 0.4.0 is not affected.

**How it showed:** A caller left a failed send to another process. Four of its next 20 sends, on a healthy cluster, reached the mailbox behind all others.

**Cause:** The thread of the skipped send kept its block in `SendOrder`. It refused new sends, but that refusal blocked no other thread.

**Fix:** A thread's block that refuses a pipelined send becomes the block of all threads again. The repetition of any send that it has refused ends it.

**Test:** `SendSequencerTest.sendThatTheBlockOfASkippedSendRefusesIsNotOvertakenOnAnotherThread`.

**Cost:** While one caller goes on sending behind its failure, the other callers of that run need more retries.
