# A key forgets the reference ID of a re-sent dead letter

Found by a model that read the code, after the fixes of keys for 0.5.0.

**How it showed.** A holder's dead letter was re-sent to another run, which closed without reading it. After the run retention, the next holder
accepted a repeat of the event, although the target still listed it as a dead letter.

**Cause.** A key keeps a reference ID [while a run that got the event from it exists](features-04-key-forgets-dead-letter-of-holder.md). It does not
know the target of a re-send.

**Fix.** The run or key that has re-sent the event stays until the target has closed and resolved it (`ResendWatches`), and the key's rule is unchanged.
Once per retention its outbox asks the target. A target that re-sends the event again stays in the same way, and so does a run that forwards it to a follow-up run, which had the same bug.

| Rejected option | Drawback |
|---|---|
| Tell the key the target | A re-sent event does not name its key, so a second re-send is lost. With subscribers, one ID has many targets |
| Return the targets when the key asks the holder | The holder can be purged between two questions |
| Stay while the target exists | Two runs that have re-sent to each other stay for ever |

**Cost.** Such a run is not archived, and keeps its ID for as long as the target is open, plus up to one retention. The same holds for a run that re-sends an event a second
time, whether or not it came from a key. Re-sends and forwards under 0.4.0 are not watched.

**Test.** `KeyRetentionTest`: `referenceIdLastsWhileItsResentEventIsADeadLetterOfTheTarget`, `referenceIdLastsWhileALetterOfTheKeyIsResentTwice`, `referenceIdLastsWhileItsForwardedEventIsADeadLetter` and `runsThatHaveResentEventsToEachOtherExpire`.
