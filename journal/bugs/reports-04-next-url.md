# The CLI did not try the next URL when a node hung

Found by an independent tester, a model. Promise: CLI-3.

**How it showed.** `describe` failed after 40 s with the first of three nodes paused.

**Cause.** The kernel accepts connections for a paused process, and only a failed connection led to the next URL.

**Fix.** With several URLs, the CLI starts at the first node that answers a health check within 3 s. A read without an answer also goes on to the next URL; a change is still never repeated.

**Cost.** One more request for each command with several URLs.

**Test.** `ApiClientTest.skipsANodeThatAcceptsConnectionsAndHangs`. It failed without the fix. The tester's script exits with 0.
