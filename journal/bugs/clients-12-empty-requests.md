# Refusals of empty requests exhausted direct memory

Found by an independent tester, a model. Promise: LIMIT-8.

**How it showed.** About 55 connections with one frame of 400,000 empty requests each stopped a node.

**Cause.** Each request of 2 bytes got a refusal of 70, and output had no total limit.

**Fix.** A frame has at most 65,536 requests, and [output has a total limit](clients-04-slow-readers.md).

**Cost.** None.

**Test.** `ClientSessionTest.frameWithTooManyRequestsOrAnOversizedHelloIsMalformed`. It failed without the fix. The tester's script exits with 0.
