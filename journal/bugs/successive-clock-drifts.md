# Cluster time was ahead after three drifts of wall clocks

Found by the simulator: `race` seed 4023268, one of 100,000 at fdc94c25. Promise: P6.

Status: fixed

**How it showed.** The wall clocks of two of three nodes drifted by 2 to 10%, one at a time, and each node lost power in
between. Afterwards all wall clocks were right, but `earliest` stayed 8 ms ahead of true time.

**Cause.** A node that starts takes its wall clock's time if the first interval contains it, and that interval can be 1 s wide.
Node 2 thus took an error of 10 ms, and later node 1 one of 57 ms. Each quarantined the correction of its wall clock like
a wrong step. Their two steady clocks then outvoted the right one. A drift that is slow enough to be followed did the same.

**Fix.** `SteadyClock` keeps the offsets that no agreement has excluded, and follows a backward step within them at once.
They are the intersection of all agreements, so slow replies do not end a quarantine.

**Failed attempt.** Following forward steps too failed `SuspensionTest.slowWallClockInsideWideAgreementDoesNotHideSuspensions`.
A peer's confirmation already ends those.

**Test.** `WrongClocksTest.errorOfACorrectedWallClockDoesNotJoinALaterErrorOfAnother` and `slowDriftOf…` failed without the fix
for each fast clock, with errors of up to 400 ms. The seed passes at c182902c with the fix. Later it passed without the fix too, and no test runs it.

**Cost.** None measured.
