# While a node runs 0.1.0, a dead letter from another run cannot be re-sent under its reference ID

Found by an independent tester, a model, from reading. Status: open

**How it showed.** In a unit test, `CommandValidator` refuses the send of `Version1Resend`. Nothing is stored.

**Cause.** The reference ID of a run-to-run send is reserved for outbox commands.

**Rejected fixes.** Under a derived ID, a repetition on a 0.1.0 node would store the event twice. An outbox command
needs the right of a node, and passes the check for a full disk.

**Test.** Expected to fail: `Version1ResendTest.letterFromAnotherRunIsSentAsAValidCommand`.
