# Clients that did not read exhausted direct memory

Found by an independent tester, a model. Promise: LIMIT-7.

**How it showed.** About 420 connections that requested large descriptions and read nothing stopped a node.

**Cause.** Output was limited for each connection, but not in sum.

**Fix.** The unsent frames of all accepted connections of a port count against a quarter of the heap size. At that limit the connection with the oldest progress is closed, without waiting for the TLS alert, which would keep its buffers for seconds.

**Cost.** One promise object for each frame, not measured.

**Test.** `NettyNetworkTest.outputLimitClosesThePeerThatDoesNotRead`. It failed without the fix. The tester's script exits with 0.
