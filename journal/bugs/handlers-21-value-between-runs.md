# A value changed between runs

Found by an independent tester, a model, at ea95f00. Promise: VALUE-1.

Status: fixed

**How it showed.** A getter that adds tax gave 1200 in the sender and 1440 in a child, a parent or a receiver.

**Cause.** Only values that a run reads itself had the round-trip check.

**Fix.** New inputs, events and results are decoded as their own class and compared, in handlers and in
`MailrunClient`. A replay does not check what is recorded.

**Cost.** One more encoding and decoding for each such object. The time was not measured.

**Test.** `MappedClassTest.valueThatWouldChangeBetweenRunsIsRefused` failed without the fix. The tester's
script exits with 0.
