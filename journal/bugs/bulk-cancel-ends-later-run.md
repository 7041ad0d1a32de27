# A bulk cancellation can end a later run with the same ID

Found by a model that read the code, after the fixes of bulk commands for 0.5.0.

**How it showed.** A bulk `cancel` or `terminate` sent only run IDs. If a listed run was purged and its ID started again before its batch,
the command ended the new run. That takes a short run retention, and a low rate or a console dialog that stays open.

**Fix.** Both requests take the precondition `instanceId`, which the CLI and the console set. `resume` and the holds at first had none, because
an upgrade needs the holds and the field is of version 5. But a release decides an overdue timeout, and a resume repeats a failed step, so they now take it too.
A page of runs reports the state machine version, and the precondition is set from version 5 on. Asking `/v1/cluster` was rejected, since it is one more
request that can fail during an outage.

**Cost.** Until an upgrade has ended, these five bulk commands have no precondition, as in 0.4.0.

**Test.** `InstancePreconditionTest`, `BulkRunIdReuseTest`.
