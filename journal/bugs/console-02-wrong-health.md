# The cluster page showed a false outage, and false health

Found by an independent tester, a model. Promise: CONSOLE-1.

**How it showed.** After a restart it showed "Serving partitions 0 / 12" while sends succeeded. After failures it showed old figures as current for 8 to 10 s.

**Cause.** Unknown counted as not serving, and the page showed its last answer until the next, which takes 6 s without a controller.

**Fix.** Unknown counts are shown as `?`, also the live nodes while one is in sync nowhere. Figures are marked as old once an answer takes 2 s.

**Cost.** None.

**Test.** `ConsoleTest.partitionsOfUnknownHealthAreNotCountedAsAnOutage`, which failed without the fix. The other two changes have no test of their own. There is no script; the test drives Chromium.
