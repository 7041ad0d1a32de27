# A delivered run-to-run send is reported as run_not_found

Found by a developer, a model, in a unit test. Status: fixed

**How it showed.** The answer to a send was lost until its receiver had been purged. The retry got `run_not_found`, which means that nothing was stored.

**Cause.** A purged run leaves no record of its deliveries.

**Fix.** From version 3, the sender records `UNKNOWN` if that answer comes half of the run retention after the stamp. The SDK throws a plain `TerminalException`.

**Test.** `DeliveryFenceTest.sendIsReportedAsUnknownIfItsAnswerIsLostForTheWholeRetention` and `RunMessengerTest`.

**Cost.** So late a send to a run that never existed is unknown too. Earlier SDKs throw `SendRefusedException` with the code `unknown`.
