# Routes with a JSON body ignored `Content-Encoding`

Found by an independent tester, a model. Promise: HTTP-7.

**How it showed.** A compressed start got 400 instead of 415.

**Cause.** Only routes with a payload checked the header.

**Fix.** `Exchange.parseJsonBody` checks it too.

**Cost.** None.

**Test.** `HttpConnectionTest.aJsonBodyWithAContentEncodingIsRefused`. It failed without the fix. The tester's script exits with 0.
