# start_children parked a Python run with 25 MB of inputs

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** 250 children with 100 kB each gave `FrameTooLargeError`.

**Cause.** All requests went into one frame of at most 64 MiB, whose encoder escaped every non-ASCII character.

**Fix.** Frames are UTF-8. Children go in calls of about 1 MiB, after `checkChildren` has validated the later ones, so
an invalid request still starts none. The results of children and of parallel steps, and a closed mailbox, return in
pages too. A step's outcome has at most 3 MiB in the pipe, and the sidecar copies a value only while it writes its
frame.

**Test.** `test_children_and_results_span_several_frames`. It fails on 0.4.0. The tester's script exits with 0.

**Cost.** The inputs after the first MiB pass through the pipe twice.
