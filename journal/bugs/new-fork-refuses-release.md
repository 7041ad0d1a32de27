# A fork of 0.1.0 refuses the release of its timeouts for a false reason

Found by an independent tester, a model, at 7e28daf0. Promises: FORK-1, CLI-4.

Status: fixed

## How it showed

Three nodes of 0.1.0 are forked and started. For 4 to 9 s after the controller first answered, a release of the timeouts or a
change of settings got 409, "Cluster settings need state machine version 2; upgrade every node first" (4 of 4 runs). All nodes
ran version 3. The answer is not retryable, so a scripted move ends with its timeouts held. Forks of the second release
and of this one (`CONTROL=1`) accepted the release.

```sh
MAILRUN_HOME=$PWD MAILRUN_OLD_HOME=7311692_CHECKOUT BASE_PORT=21000 journal/reproductions/fork-refuses-release.py
```

## Cause

`SettingsChange` takes missing settings for an unfinished upgrade. A fork has its version at once, but gets its settings only
when every node has reported its own.

## Fix

From version 2, a change waits up to 15 s for the settings, and then answers `unavailable`.

## Test

Both tests of `SettingsChangeTest` failed without the fix.
