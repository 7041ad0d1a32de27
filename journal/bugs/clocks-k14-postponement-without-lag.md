# A timeout was postponed by some milliseconds although time did not lag

Found by the simulator in the last seeds of 0.4.0. Listed as K14 at d1846202.

## How it showed

`suspended-survivor` 43009856, `reconfiguration` 43002355 and 46001008, and `mixed` 46018758 postponed a relative timeout by 2 to 17 ms, so an event could win
after the shown deadline. In each, a peer's suspension had made a lag possible while the wait opened.

## Cause

The release's notes called it jitter. A trace of each entry showed two causes.

1. The leader rounded each entry's `elapsed_ms` down, and started the next measurement only after the entry was logged. Log time loses nothing to rounding,
   so each entry seemed to jump by half a millisecond. Under load that summed to 17 ms, and it made a stall of 65 ms count as 48 ms.
2. An interval had narrowed by 32 ms *before* the wait opened (46001008). The counter defers a jump below its tolerance, and counted it at the end of the lag against every open wait.

## Fix

1. `BatchTimer` counts from the previous stamp, and carries the omitted fraction into the next entry. This needs no new state machine version.
2. From version 5, a deadline includes the amount that the counter has deferred when the wait opens, which is normally 0 and at most 50 ms.

The first change makes rounding errors of both signs. The counter let a stall cancel a deferred jump, and then also subtracted the stall's recovery, so that noise would
have erased real jumps. From version 5 the two are symmetric.

With only the first change applied to d1846202, where the seeds keep their timing, three seeds pass and 46001008 falls from 17 to 7 ms. That is how the second cause showed.

| Not built | Reason |
|---|---|
| Count nothing below the tolerance when a lag ends | The margin of a deadline already covers what remains of the lag, and cannot cover both |
| Put the whole tolerance into every deadline | Each timeout during a possible lag would be 110 ms late, and the manual says about 0.1 s |

## Test

`BatchTimerTest`, `CatchUpTest.intervalThatNarrowedBeforeTheWaitOpenedPostponesNoTimeout` and `CatchUpCounterTest.stallsThatLogTimeRecoversCancelNoPendingCatchUp`.
The pinned seed in `ScenarioTest` is no longer expected to fail, but other changes have shifted its timing.

## What remains

`elapsed_ms` allows for a monotonic clock that is 500 ppm fast, and the counter treats that allowance as a jump if the interval narrows. By the code, a wait that has been open for
over 20 s of a possible lag, during which the interval widened by 10 to 50 ms and narrowed again, can be postponed by 0.5 ms for each further second, and by at most 40 ms. No seed has shown it.
With a clock that really is that fast, the same entries mean a real catch-up.

## Cost

A timeout that opens during a possible lag can be up to 50 ms longer.
