# Senders of 1 MiB events delayed small sends to other runs, and caused their refusal

**Found by:** an independent tester, a model. Promise: beside any valid request, other sends keep a p99 of 250 ms.

**How it showed:** Beside 64 connections that sent 1 MiB each, one-byte sends had a p99 of about 2 s, and 11% got 429.

**Cause:** A node proposed everything that it admitted, up to 32 MiB, and later entries waited behind that. The byte limit, its reserve and the client's window all ignored a command's size.

**Fix:** Commands have six size classes. `ProposalWindow` holds admitted commands outside the logs while their class has in them what it gets answered in 50 ms. Each class has its own
reserve, and `CommandWindow` limits only the classes from the smallest refused one.

| Option | Assessment |
|---|---|
| A lower byte limit | Not built. A burst of a few large sends would be refused, although the memory is there |
| One window for all sizes | Not built. Small commands would wait in its queue instead of the log |
| **A window for each class, with the commands of one run in order** | Chosen. A request's sends are released together, since none may overtake a refused one |

One run each of the tester's script, 700 events of 1 MiB, on three nodes of two cores of a shared machine. A refused sender pauses for 0.5 s.

| | Small sends: p50, p99 | Refused of those | The large sends take | Refusals of large sends |
|---|---|---|---|---|
| Before | 168 ms, 969 ms | 18 of 285 | 5.7 s | 122 |
| After | 81 ms, 173 ms | 0 of 350 | 7.3 s | 252 |

**Test:** `ProposalWindowTest`, `AdmissionControlTest.largeCommandsOfOneConnectionLeaveRoomForAnother`, `CommandWindowTest.refusalsOfLargeCommandsDoNotLimitSmallOnes`.

**Cost:** A fifth of the throughput of large sends in that run. Where a commit takes over 50 ms without any queue, a node commits about 2 MiB of each class in that time.
A small send to a run that has waiting large ones waits with them.
