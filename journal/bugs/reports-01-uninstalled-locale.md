# With an uninstalled locale the CLI corrupted text

Found by an independent tester, a model. Promise: LIMIT-1, SEND-3.

**How it showed.** Two reference IDs in Japanese became equal, and the second event was dropped as a duplicate.

**Cause.** The launcher judged the locale by its name. The JVM decodes arguments as ASCII if any category is not installed, and replaces other bytes with U+FFFD.

**Fix.** The launcher asks `locale charmap`, and selects `C.UTF-8` for ASCII or an error. An argument that contains U+FFFD is a usage error.

**Cost.** One more process at each start. Text that really contains U+FFFD needs `--file` or the HTTP API.

**Test.** `ApiClientTest.anArgumentArrivesIntactOrIsRefusedInEveryLocale`. It failed without the fix. The tester's script exits with 0.
