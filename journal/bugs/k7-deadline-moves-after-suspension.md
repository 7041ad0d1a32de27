# A deadline moved further than a suspension had lasted

Found by the simulator, in `mixed` seed 43522. Promises: WAIT-4, P6. Status: fixed

**How it showed.** A deadline moved by 156 ms after a suspension of 69 ms.

**Cause.** When the possible lag fell, the leader took the whole interval since the previous entry for a catch-up.

**Fix.** Since e02860d, [each entry states a lower bound on the time since the previous
one](../clock-lag.md#a-deadline-moved-without-a-catch-up).

**Test.** `CatchUpTest.elapsedTimeIsNotCountedAsCatchUp`. The seed passes at d1b54075.
