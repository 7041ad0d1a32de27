# Cluster time was ahead after three drifts of wall clocks

Found by the simulator: `race` seed 4023268, one of 100,000 at fdc94c25. Promise: P6.

Status: open

**How it showed.** The wall clocks of two of three nodes drifted by 2 to 10%, one at a time, and each node lost power in
between. Afterwards the timestamp of an event was ahead of true time. The size of the error was not measured.

**Cause.** Not established. From the trace, both nodes started while their own wall clocks were fast, so two steady
clocks may have kept an error. No fix was tried.

**Test.** `SimulationTest.successiveDriftsOfTwoWallClocksLeaveClusterTimeBehindTrueTime` is expected to fail.
