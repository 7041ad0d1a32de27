# While a node runs 0.1.0, a dead letter from another run cannot be re-sent under its reference ID

Status: fixed. From 0.4.0, nodes refuse the programs of 0.1.0 and 0.2.0. See [old binaries](../old-binaries.md). The expected failures that this note names are gone.

Found by an independent tester, a model, from reading. Status: fixed, except for a request to a node of 0.1.0

**How it showed.** In a unit test, `CommandValidator` refuses the send of `Version1Resend`. Nothing is stored.

**Cause.** The reference ID of a run-to-run send is reserved for outbox commands.

**Rejected fixes.** Under a derived ID, a repetition on a 0.1.0 node would store the event twice. An outbox command
needs the right of a node, and passes the check for a full disk.

**Fix.** The send has `is_version_1_resend`, which needs the admin right. A leader at version 1 then admits the reserved ID,
and clears the field before its proposal. A leader of 0.1.0 ignores the field, and reserves no ID.

**Test.** `Version1ResendTest.letterFromAnotherRunIsSentAsAValidCommand` failed without the fix.
`ClientSessionTest.onlyAResendAtVersion1KeepsAReservedReferenceId` checks the right and the version. Beside two nodes of
0.1.0, an upgraded node answered 8 of 8 such re-sends with 202.

**What remains.** A request to a node of 0.1.0 gets 400 if a later release leads the target: 6 of 16 in that run. That node
submits the same bytes as for a client's send with a reserved ID, which SEND-10 refuses. A leader of the second release
refuses either form. Nothing is stored. `ClientSessionTest.resendOfAFirstReleaseNodeKeepsAReservedReferenceId` is expected to fail,
and cannot pass while SEND-10 holds.
