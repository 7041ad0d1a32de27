# A page that failed to load never recovered

Found by an independent tester, a model. Promise: CONSOLE-1.

**How it showed.** After the node returned, the page showed only its error, and entering the run ID again did nothing.

**Cause.** A failed view was a bare alert, and an equal ID raises no `hashchange`.

**Fix.** A failed view has a Refresh button, and retries every 2 s after a retryable error. An equal ID reloads the view.

**Cost.** None.

**Test.** `ConsoleTest.aViewThatFailedToLoadRetries` and `openingTheSameRunAgainReloadsIt`, which failed without the fix. There is no script; the test drives Chromium.
