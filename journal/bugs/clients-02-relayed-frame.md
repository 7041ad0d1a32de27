# One relayed frame stopped two of three nodes

Found by an independent tester, a model. Promise: LIMIT-8.

**How it showed.** A request that filled a frame of 16 MiB became one byte longer when a follower relayed it, and the encoder's exception halted the node.

**Cause.** The relay took requests of any size, before the right was checked, and every exception from a frame was fatal.

**Fix.** A request is checked for size, right and validity before it is relayed, and commits are never relayed. The token is checked before the rest of a first frame is parsed. An exception from a client's frame is logged and closes only that connection; the simulator still fails on it.

**Cost.** None.

**Test.** `ClientSessionTest.oversizedRequestsAreRefusedBeforeTheyAreHeldOrRelayed`, `requestsOfAClientWithoutATokenAreNotParsed` and `NettyNetworkTest.exceptionOfANonFatalHandlerClosesOnlyItsConnection`. They failed without the fix. The tester's script exits with 0.
