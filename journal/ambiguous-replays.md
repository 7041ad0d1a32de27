# Replays that would have to guess

## Problem

Four histories of 0.1.0 and 0.2.0 each look like another history that needs the opposite replay. Their notes prove that no replay is right for both:
[a changed type or a caught error](bugs/k8-changed-type-and-kotlin-nulls.md), [the last worker's release](bugs/upgrade-01-set-order.md),
[a rewritten loop](bugs/k5-rewritten-loop-changes-keys.md), and [a shared set](bugs/new-static-value-gets-earlier-rules.md).
0.3.0 chose the likelier one, and could repeat or skip a step. The proofs exclude a right guess, but not a refusal.

## Decision

The run parks, and its failure names a `ReplayAssumption`. It parks only if the two replays differ: both decodings are made and compared, and the keys matter only after a lost task.

| Way to go on | Result |
|---|---|
| An operator's command that stores the choice in the run | Not built. It needs a command, a route and a field, for facts that only the developer knows |
| A system property | Not built. The replayer of the test kit should show the same result as the worker |
| `WorkflowDefinition.withAssumption`, with a test of the run ID | Chosen. Deploying it retries the parked runs |

## Shared sets

The SDK cannot see whether a handler reads a set that the application decoded elsewhere. It notes that the process has decoded a set whose hash order differs, and parks the runs that no
SDK from 0.3.0 on has executed. That also parks runs that read no such set. It misses a set that is decoded only after the run's first commit, which that replay cannot have read.

A subclass of `LinkedHashSet` that notices its iteration in an earlier run was rejected without building it. `List.copyOf` defeats it, and its class name would reach other serializers.

The flag belongs to the process, so one test parked the run of another until an extension cleared it before each test.

The same assumption covers the [Kotlin and Jackson 3 values](values-across-the-switch.md) that 0.3.0 decoded differently.
