# A console test failed now and then

Found by continuous integration. Promise: the build.

**How it showed.** `ConsoleTest.clusterWithoutCredentialsNeedsNoSignInAndEachFailureIsShown` never found "Send event", and the message did not say what the page showed.

**Cause.** `TestPorts` drew ports from 4,000 to 20,000. Chromium refuses some of them (6000, 6566, 6665 to 6669, 10080 and others), and ChromeDriver reports no error for that navigation. With the base port forced to 6000, the test failed at the same line with the same message. The failed run kept no screenshot, so a second cause cannot be excluded: a page whose first request failed never loaded again ([fixed too](console-04-failed-page-never-recovers.md)).

**Fix.** Test ports start above 10,080. `Browser.openUrl` fails at once on an error page, every timeout of `Browser` reports the text of the page, and the test checks the status of its start. Each test JVM has its own range below the ephemeral ports, so nothing takes a port between its check and its use.

**Cost.** None.

**Test.** The test itself, which fails with the base port 6000.
