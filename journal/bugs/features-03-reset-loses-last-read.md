# After a reset, the last event of a failed run was no dead letter

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** A payment that no handler had finished stayed `read`, and could not be re-sent.

**Cause.** A reset cleared the last read when it discarded a wait, and did not restore the one before.

**Fix.** The reset searches the kept history, with the search that converted runs of 0.1.0 and that is now
`ReadSearches` in the engine. Recording each ended read in the next entry would have cost every wait, and would not have
helped stored histories. An open run that 0.4.0 has reset is searched when its generation ends. A read of an earlier
generation is not restored: the discarded wait had already deleted its payloads.

**Test.** `ResetTest.readBeforeTheDiscardedOnesIsTheLastAgain`,
`EarlierFailureResetTest.readThatAResetOfVersion4HasLostBecomesADeadLetter`.

**Cost.** With over 4,096 entries since that read, the handler starts only after further purges.
