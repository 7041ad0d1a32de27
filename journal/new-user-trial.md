# The new-user trial

## Method

I wrote `docs/guide/getting-started.md` from the other manual pages, and then let a script turn its code
blocks into one shell session, changing only the port numbers. Each trial ran in an empty directory
outside the checkout, with a private Maven repository that held no Mailrun artifact. Chromium
performed the last step: sign in, open the dead letters, and open the run.

The model that wrote the guide also wrote the console, so this shows that the documented path works, not
that a stranger finds it clear. The three nodes were processes of `mailrun dev` on one machine.

## Result

| Step | From the archive | From a `file://` git URL |
|---|---|---|
| A new Maven project resolves the SDK and the test kit | Passed | Passed |
| The unit test of the 24-hour timeout | Passed | Passed |
| Three nodes with TLS and tokens, and the project's worker | Passed | Passed |
| `curl`: 202 accepted, then 200 duplicate | Passed | Passed |
| A guarded step is deployed: the old run skips it, the newer one records it | Passed | Passed |
| The console shows the payment as a dead letter, "3 s after the deadline" | Passed | Passed |

The second trial also tried mistakes. A renamed step parked its run with both names in the cause,
and the run completed without a command once the old code was back. A worker with the send token
logged "The access token lacks the worker right". A backup with the read token was refused.

## Gaps

| Found | Change |
|---|---|
| `make dist` failed, because it copies a README that did not exist yet | The README landed |
| After that failure, Maven had cached the missing SDK and failed again with a correct archive | The guide names `-U` |
| On Java 25 the worker printed four lines of warnings about native access | The guide passes `--enable-native-access` and says why |
| The client and the worker took addresses, token and CA file in different ways | Both take `ConnectionOptions` |
| A token read with `Files.readString` would have kept the file's line break | `ConnectionOptions` strips it |
| A backup into a missing directory named a temporary file | It names the directory |
| With `closeOnTimeout`, a late payment is refused and so cannot be found in the console | The guide's workflow leaves the name open; the console's page states the difference |

The last four were noticed while writing the guide or trying mistakes, not as failures of its steps.
`GettingStartedTest` compiles the guide's Java code and runs its unit test; its `pom.xml` and shell
commands are not checked by the build.
