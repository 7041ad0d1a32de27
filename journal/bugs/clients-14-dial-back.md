# A send token made a node dial any address

Found by an independent tester, a model. Promise: SEC-3.

**How it showed.** A hello with `node_hello` and a `send` token made the node connect to the tester's own listener.

**Cause.** The dial back needed only a valid token.

**Fix.** `node_hello` needs the right that only the node token has.

**Cost.** None.

**Test.** `ClientSessionTest.nodeHelloNeedsTheNodeRight`. It failed without the fix. The tester's script exits with 0.
