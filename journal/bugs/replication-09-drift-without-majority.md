# With half of all nodes down, timeouts became later by 3.6 s each hour

Found by an independent tester, a model, on ea95f00.

Status: fixed; open if fewer than two reachable wall clocks are free of steps.

**Symptom.** Three of five nodes were killed, and all clocks were advanced by 4 hours. A timeout of 1 s was then 14.4 s
late.

**Cause.** Without a majority, the held interval widened by the largest drift for ever.

**Fix.** It ends 1 s beyond the wall clocks within reach that have not stepped and lie inside it, if those are at least two and most
of the reachable ones. Steps still have no effect.

**Cost.** A new assumption: during such an outage, those wall clocks do not all drift over 1 s the same way. Without one no fix exists,
because the survivors may be the wrong minority. With fewer than two such clocks the interval widens as before.
Expected to fail: `MajorityClockTest.intervalStaysBoundedWithoutMajorityBesideAWrongWallClock`.

**Test.** `MajorityClockTest.intervalStaysBoundedWithoutMajority` and `stepOfAllSurvivorsWithoutMajorityIsNotFollowed`.
The tester's script: exit status 0; after 4 hours a timeout was 2.1 s late, where it had been 14.4 s.

**Why one clock cannot bound the interval.** Three of five nodes are down, and node 1's wall clock is an hour off. Both
wall clocks keep pace with both monotonic clocks. Either their rate is exact, or all run 450 ppm fast, as they can on one
host without NTP. In both executions a majority of all wall clocks is right, and the monotonic clocks are within their limit. Readings and messages
are equal, but after 4 hours true time differs by 6.5 s. A timeout that is at most 5 s late in the first is early in the second.
