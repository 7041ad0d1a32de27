# Check of handler fixes against the release

Some fixes had never been seen failing on the release. The same programs therefore ran on 7311692 and
on afd5bf3, each with its own SDK and nodes. Clusters had three node processes, or one for the library
cases, on a shared 32-core machine with a load average of 12 to 18. A result is from one trial unless
it lists several.

| Case | 7311692 | afd5bf3 |
|---|---|---|
| 60 runs with a 600 ms step, after one worker kill | 1.2 s | 1.2 s |
| The same after two kills | 36.3 s | 1.1 s |
| 1,000 runs with a 5 s step after three kills, from the launch of the last worker | 5 completed in 30 s | All in 8.8 s, in each of three trials |
| A step with `withMaxAttempts(1)`, two worker kills | 3 executions | 3 executions, as now documented |
| The same with `atMostOnce()` | No such option | 1 execution; the handler gets `OutcomeUnknown` |
| `describe` of a cancelled parked run, in the CLI, JSON and SDK | The same as before the cancellation | `parked (cancellation requested)`; `cancelRequested` is true |
| A handler's `ThreadLocal` in parallel steps and a step with a timeout | Visible in the test kit, not on a worker | Visible in neither |
| The same with an `InheritableThreadLocal` | Visible in both | **Visible in the test kit, not on a worker** |
| 24 runs of 30 steps that exceed a 1 MiB quota, two workers, node restarts | 18 histories have 31 entries; 10 runs skipped a step and got another step's result | All have 30 entries, 30 executions and the expected results |
| A worker with Netty 4.1.135 | `NoClassDefFoundError: SingleThreadIoEventLoop` | Completes a run |
| A worker with protobuf 4.35.0 | `ProtobufRuntimeVersionException` | Completes a run |
| A worker and a client on Java 21 with `--limit-modules java.se,jdk.unsupported` | The worker attaches; the client finds no `L32X64MixRandom`. Adding `jdk.random` fixes it | Completes a run |
| `close()` after 20,000 `sendAsync` calls, three trials | 1,541, 0 and 0 accepted; 16,716, 3 and 0 unknown; the rest refused | All accepted and stored; `close()` takes 0.8 to 1.3 s |
| 100,000 sends to one run at 5,000/s, three trials | All accepted and read in order; ack p50 6 ms, p99 13 to 45 ms | All accepted and read in order; p50 11 to 12 ms, p99 27 to 66 ms |
| The same without a rate limit, with 2,000 in flight | 69,500, 71,100 and 73,000/s | **20,500, 29,700 and 26,200/s** |

In the quota case each step returns 65 KB, so every commit beyond the quota parks the run. The program
restarts the nodes in rotation, and resumes all runs after each restart. A run changed its worker 1 to 5
times on 7311692, and 1 to 10 times on afd5bf3.

The library and test kit cases used the published jars of afd5bf3, with Netty 4.1 and protobuf 4.35 in
one trial. Sends carried one integer, and the handler read them with `waitForBatch`.

## Findings at afd5bf3

- The test kit's `AttemptThread` inherits an `InheritableThreadLocal`, and the threads of the worker's
  `HandlerThreadPool` do not. On 7311692 the worker's threads did.
- The highest rate of small sends to one run is about a third of the release's, and still four times
  the required 5,000/s. The cause was not investigated.

The test kit's step threads have since stopped inheriting thread locals, so it matches a worker.

## The same cases in the test suite

| Case | Test |
|---|---|
| Runs after several worker deaths | `TaskFaultsTest.runsThatWereOnThreeLostWorkersExecuteConcurrently` |
| At-most-once steps | `DeployTest.atMostOnceStepOfALostWorkerHasAnUnknownOutcome` |
| A cancelled parked run | `CancellationTest.describeShowsTheCancellationOfAParkedRun` |
| Thread locals, and a step's interrupt flag | `TaskFaultsTest`, `TestEnvironmentTest` and `DeployTest` |
| Steps beyond the quota on two workers | `TaskFaultsTest.workerThatGetsARunBackDoesNotRepeatTheStepOfAnother`. It occupies the first worker instead of restarting nodes, so the run changes its worker every time |
| Older libraries and a minimal runtime | `PublishedSdkIT` |
| Order of sends, and `close()` | `PipelinedSendsTest` |

Two of them were also run on 7311692, with its worker protocol. After two worker deaths, the 60 steps did
not all start within 90 s. Beyond the quota, 25 steps gave 26 history entries. The quota test still passes
if only `TaskHandler`'s rule against caching before a step is removed, so it does not cover that rule alone.
