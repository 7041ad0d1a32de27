# currentTime() lagged by the transit time of the task

Found by an independent tester, a model, at ea95f00. Promise: TIME-3.

Status: fixed

**How it showed.** After a pause of 1.3 s with a task in the socket buffer, `currentTime()` was 1.3 s behind,
and a deadline that derived from it was early.

**Cause.** The worker added the time since the arrival to the time at which the node built the task.

**Fix.** `ArrivalClock` compares each frame's clocks with those of the least delayed earlier frame, and the
task's age includes the difference. It takes the smaller of the delays by cluster time and by the node's
monotonic clock, so neither a correction nor a suspension puts `currentTime()` ahead.

**Cost.** None. A delay that all frames of a connection share stays invisible.

**Test.** `StepReplayTest.currentTimeIncludesTheTransitTimeOfTheTask` failed without the fix. The tester's
script exits with 0.
