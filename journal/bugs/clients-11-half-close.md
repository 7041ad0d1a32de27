# A sender that half-closed its connection got no answer

Found by an independent tester, a model. Promise: HTTP-1.

**How it showed.** 20 of 20 sends followed by `shutdown(SHUT_WR)` were stored and not answered.

**Cause.** Netty closed the channel at the end of input.

**Fix.** Half closure is allowed. Complete requests are answered; an idle connection, an incomplete request and a long poll end at once.

**Cost.** The connection of a client that left stays counted until its answer, at most the request timeout.

**Test.** `HttpConnectionTest.aClientThatClosesItsOutputGetsTheAnswersToItsCompleteRequests`. It failed without the fix. The tester's script exits with 0. `theBodyOfAnAbandonedRequestStaysReservedUntilTheClusterAnswers` now abandons its request with a reset, because a FIN no longer means that the client has left.
