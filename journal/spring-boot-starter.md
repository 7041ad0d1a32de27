# The Spring Boot starter

A Spring application had to build its client and worker by hand, and to get their order at start and shutdown right. Comparable engines all have a starter.

## One jar for Spring Boot 3.5 and 4

Spring Boot 4 moved the types of health indicators, `TypeExcludeFilters`, and the auto-configurations of metrics and OpenTelemetry.

| Option | Verdict |
|---|---|
| A pair of artifacts for each major version | Four artifacts, for a difference of two small classes. Not built |
| One jar, compiled against 3.5 plus `spring-boot-health` of 4 | Chosen. Health has two adapters over one check. The slice registers its own `TypeExcludeFilter`, whose base class did not move. Observability is ordered last instead of after named classes |

Spring Boot's dependency management overrides the SDK's Jackson version: 3.5.7 has 2.19.2, 4.0.0 has 2.20.1, 3.5.16 has 2.21.4 and 4.2.1 has 2.21.9. The SDK needs 2.21,
and the earlier tests of executable jars set the version by hand, which hid this. A library cannot override an application's BOM, so the starter refuses to start and names the property.

Spring's mapper is not offered as the codec. In Spring Boot 4 it is Jackson 3, and in both it would let a setting of the web API change how live histories decode.

## Proxies and the build ID

The default build ID follows class files from the handler's class. A JDK or CGLIB proxy has no class file, and a JDK proxy is in a package of its own, so a fix in a helper
class could leave the ID unchanged and parked runs waiting. Unwrapping the proxy would skip the application's advice. So the worker calls the proxy, and `BuildIds.compute`
takes a function that gives the target class. A test compares the ID with that of the unproxied handler for both kinds.

## The lifecycle

`SmartLifecycle` alone starts the worker before runners, which often migrate a database. The ready event alone cannot stop it in order, or restart it when a test context is
resumed. The worker therefore runs while both hold. Its phase is below the web server's, because the default phase would stop it first, and a request that awaits
a reply would then time out in a single process. All of the SDK's threads are daemons, so one thread waits for the worker, which keeps the JVM alive and reports a failure.

## Isolation of tests

Spring caches contexts, and a shared environment would carry runs and the clock from one test to the next. `@DirtiesContext` would rebuild the context for each method.
`TestEnvironment.reset` replaces the state behind the existing clients instead, so the beans that hold a client stay valid.

## Testing against the published packages

In the reactor, a module sees the unshaded SDK and our library versions, not Spring Boot's. `StarterIT` therefore runs real Maven builds against the published jars and POMs.
Installing those into the user's repository would affect other checkouts, and an empty private repository would download every library in each run. Its local repository has
the five packages, and links to all other groups of the user's.

Two wrong guesses appeared in the first run. Components that are member classes of the application class are imported and not scanned, so no slice filters them, and the test
application now has top-level classes. The example assumed that `{"status": null}` fails to decode; only a missing field does, so its record now checks for null.
