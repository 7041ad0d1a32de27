# The build ID omits a package directory that is a symbolic link

Found by an independent tester, a model, at c182902c. ea95f00 omits such a class also without a link, as its docs say.

Status: fixed

## Promise

DEPLOY-3 and DEPLOY-5. docs/workflows.md says that the ID covers all classes that use `WorkflowContext`.

## How it showed

A class directory has the link `carriers -> carriers-1.0/carriers`. The handler reaches `carriers.Carrier` through an interface. The old
worker is killed in a step, and the next build adds a `getVersion` to that class. Both branches execute, in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/build-id-skips-linked-package.py
```

## Control run

With an ordinary directory (`CONTROL=1`), only the old branch executes.

## Cause

`ClassPathScanner.scanDirectory` calls `Files.walkFileTree` without `FOLLOW_LINKS`. The class loader follows links.

## Fix

`ClassPathScanner` follows links. It had two more faults: it walked all of a working directory on the class path, and a copy of a
class file in `backup/` changed the ID. It now takes only a class file that names its own path, and leaves a top-level tree after
10,000 consecutive entries without one. That also ends cycles.

## Test

`BuildIdsTest.changesWithCodeBehindASymbolicLink` and `ignoresClassFilesThatTheLoaderCannotLoad` failed without the fix.
`scanOfATreeWithoutClassesIsBounded` checks the bound. The script exits with 0.
