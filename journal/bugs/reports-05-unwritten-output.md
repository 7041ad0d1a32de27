# `history --export` succeeded although nothing was written

Found by an independent tester, a model. Promise: CLI-2.

**How it showed.** With the output on a full disk, the exit status was 0.

**Cause.** `PrintWriter` and `System.out` both suppress write errors.

**Fix.** Every operator command checks both. A read exits with 1. A change exits with 4, because 1 would say that it was refused.

**Cost.** None.

**Test.** `ApiClientTest.failsIfItsOutputCannotBeWritten`. It failed without the fix. The tester's script exits with 0.
