# A node that is joining a cluster of 0.1.0 refuses a valid re-send as invalid

Found by an independent tester, a model, at 7b04aff0.

Status: fixed

**Promise.** UPGRADE-1 and DEAD-6: a dead letter can be re-sent while some nodes run 0.1.0. Nothing is lost, but the refusal is final and wrong.

**How it showed.** Under load with random operator commands, 2 of 592 re-sends got 400 `invalid_argument`: "The request is not a
command or query that a client can submit". The script sends one to a new node as soon as its HTTP port answers, and got 400 in 3 of 3 runs.
After `/health/ready` (`CONTROL=1`), it got 202 in 2 of 2.

```sh
MAILRUN_HOME=$PWD MAILRUN_OLD_HOME=... BASE_PORT=21000 journal/reproductions/joining-node-refuses-resend.py
```

**Cause.** `isAtVersion1` in `HttpApi` is false while the node has no map. The request therefore waits as a `ResendDeadLetter` of
version 2, and then goes to a leader of 0.1.0, which does not know that command.

**Fix.** Without a map, the answer is 503 `unavailable`. A gateway had the opposite mistake: nothing told it that version 1 had ended,
so it kept that version's weaker re-send. It now asks for the map every 100 ms until then.

**Test.** `Version1ResendTest.resendIsUnavailableUntilTheVersionIsKnown` and `ClusterClientTest.idleMapListenerLearnsOfTheEndOfVersion1`
failed without the fix.
