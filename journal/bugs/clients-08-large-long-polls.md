# Large long polls exhausted the heap

Found by an independent tester, a model. Promise: LIMIT-7.

**How it showed.** About 1,340 long polls with an unknown field of 1 MiB each stopped a node.

**Cause.** Reads were limited by count, and their callbacks kept the whole request. So did the callback of a group of sends.

**Fix.** Unknown fields are dropped while a frame is parsed, a query request has at most 4 KiB, which also limits a cursor, and callbacks keep only the request ID and slot.

**Cost.** None.

**Test.** `ClientSessionTest.unknownFieldsAreNotRetained` and `oversizedRequestsAreRefusedBeforeTheyAreHeldOrRelayed`. They failed without the fix. The tester's script exits with 0.
