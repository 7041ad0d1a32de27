# A reset run accepted an event after its closeEventAt time

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** An event that a key buffered 5 s after the closing time was read by the reset run.

**Cause.** The event was stored while the run was closed, and no name of a closed run closes.

**Fix.** The same as for features-01: the open run decides, like for any send. See
[reset-and-keys.md](../reset-and-keys.md).

**Test.** `KeyResetTest.bufferedEventAfterTheClosingTimeIsRefusedUnlessTimeoutsAreHeld`.

**Cost.** An event that was buffered before the closing time, and reaches the run after it, is refused too unless the
reset holds timeouts.
