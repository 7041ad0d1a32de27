# A key forgets the reference ID of a re-sent dead letter

Found by a model that read the code, after the fixes of keys for 0.5.0.

Status: open

**How it showed.** A holder's dead letter was re-sent to another run, which closed without reading it. After the run retention, the next holder
accepted a repeat of the event, although the target still listed it as a dead letter.

**Cause.** A key keeps a reference ID [while a run that got the event from it exists](features-04-key-forgets-dead-letter-of-holder.md). It does not
know the target of a re-send.

**Fix.** None was built.

**Test.** `KeyRetentionTest.referenceIdLastsWhileItsResentEventIsADeadLetterOfTheTarget` is expected to fail.
