# A Java 21 runtime with the documented modules cannot reach a secured cluster

Found by an independent tester, a model, at c182902c. ea95f00 has it too.

Status: fixed

## Promise

CLIENT-1: the SDK runs on Java 21, and under `jlink` with `java.logging` and `jdk.unsupported`.

## How it showed

On such a runtime, each connection to a cluster with the files of `mailrun credentials create` ends with `handshake_failure`,
in 2 of 2 runs. So it does with the SDK of the archive.

```sh
JAVA_21_HOME=... MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/jlink-runtime-lacks-tls.py
```

## Control run

With `jdk.crypto.ec` (`CONTROL=1`), the worker attaches.

## Cause

Java 21 has its elliptic curves in that module, and docs/client.md does not list it.

## Fix

The page lists the module.

## Test

The script, which reads the modules from that paragraph, exits with 0.
