# A date with a yyyy pattern never decoded

Found by an independent tester, a model, at ea95f00. Promise: VALUE-2.

Status: fixed

**How it showed.** `@JsonFormat(pattern = "yyyy-MM-dd")` parked the run, also for its own step results.

**Cause.** Strict parsing needs an era for `y`.

**Fix.** `TextualTimes` parses with `u` in place of `y` if the pattern has no era. February 30 is still
refused.

**Cost.** None.

**Test.** `MappedClassTest.ordinaryValueRoundTrips` and `patternStillRefusesADayThatDoesNotExist` failed
without the fix. The tester's script exits with 0.
