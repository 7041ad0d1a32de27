# A worker discarded its time bound while nodes still lagged

Found by a model, from a tester's lead, in unit tests. Promises: P6, P7. Status: fixed

**How it showed.** If two nodes' clocks stopped over 1 s apart, the worker dropped its bound after 60 s instead of 20 minutes. From reading, timeouts that
started before NTP set the clocks could then be early. And the expiry of an earlier epoch's bound also reset that of the current epoch, so a
suspension at that moment had no witness.

**Cause.** Any decrease of the nodes' time counted as a correction, and both bounds shared one timeout.

**Fix.** Only a decrease in another epoch, or an unknown one, is a correction. Each bound has its own timeout.

**Test.** `TimeWitnessTest.boundOutlastsNodesWhoseClocksStoppedAtDifferentTimes` and `boundOfTheEpochSurvivesASuspensionAtTheExpiryOfAnEarlierBound`
failed without the fix. The two tests of a correction now change the epoch, as a correction does.
