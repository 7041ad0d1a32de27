# The duration of `make test`

## Problem

`make test` took 20 minutes on 32 cores, and 23 on a slower machine. Maven starts a module only after the tests of its dependencies have ended, so most cores
were idle. The CLI's tests (6 to 8 minutes) waited for the simulator's (6 minutes), and most earlier modules ran their tests in one JVM.

## Options

| Option | Result |
|---|---|
| A Maven extension that starts dependents after `package` | Not built. The registry did not have it |
| Build once, then one Maven process for each module's tests | Not built. Maven 3.8 resolves siblings only from its reactor or the user's repository |
| Drop the CLI's dependency on the simulator in tests | Not built. `ArchitectureTest` would no longer see the simulator |
| Slow tests in modules that none depends on, and several JVMs in the others | Chosen |

The simulator's tests now run beside the cluster tests, which have time limits. So their threads have the nice value 15, except each JVM's main thread.
`SimulationTest` runs most seeds in one pool, because a scenario with two seeds had left ten threads idle.

## Measurement

There was no idle machine, so the gain of each change is unknown. With a load average of 40 to 150 from other work, a whole run took 21 minutes and 234 minutes of CPU,
which is 7.3 minutes of 32 cores. That was before the modules for Kafka, Python and Spring Boot. Both large modules started after 8.5 minutes.

## What the loaded runs found

| Failure | Cause |
|---|---|
| `ConsoleTest`, a confined token | The page showed whichever of two denials came first |
| `ConsoleTest`, dead letters | It depended on the order of tests, which Surefire's `runOrder` also changes |
| `InvalidInputTest` | A read got 503, as it does after the node's request timeout of 5 s |
| `ConnectorTest` | A new partition refused the producer's first batch and accepted its second, so the first stayed out of order |
