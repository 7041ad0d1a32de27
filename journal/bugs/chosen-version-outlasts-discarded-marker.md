# A chosen version 0 reaches the iteration of a discarded marker

Found by an independent tester, a model, at 9164e0ac.

**How it showed.** A reset run skipped a step of a `catch` block, and parked before a discarded marker. After the advised `--choose-version CHANGE:0`, the marker's own iteration took the old branch and charged again.

**Cause.** The choice lasted while any unrepeated entry preceded the marker. An entry that never recurs made that permanent.

**Fix.** The choice ends with the next recorded outcome, so it covers one iteration. Keeping it while the names recur in order was rejected: a skipped step with the name of the old branch's step would extend it in the same way.

**Cost.** A run that has left the discarded history parks once for each iteration up to the marker.

**Test.** `ResetVersionTest.chosenVersion0EndsWithItsIterationAlthoughAnEarlierStepNeverRecurs`.
