# Many small headers exhausted the heap

Found by an independent tester, a model. Promise: LIMIT-8.

**How it showed.** About 3,900 connections without a token, each with 4,000 empty headers and no end of the head, stopped a node.

**Cause.** Only the bytes of a head were limited, and each header becomes several objects. A queued head counted as 512 bytes.

**Fix.** `LimitedHeaders` refuses more than 100 headers or trailers with 431 while decoding. `PipelineQueue` charges the real size. By calculation, the largest heads on 8,192 connections still take about 430 MB, so the heap of a gateway may grow to 1 GiB.

**Cost.** A request with over 100 headers is refused.

**Test.** Two cases of `HttpConnectionTest.aMalformedRequestIsRefusedAndStoresNothing`. They failed without the fix. The tester's script exits with 0.
