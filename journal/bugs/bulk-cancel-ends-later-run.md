# A bulk cancellation can end a later run with the same ID

Found by a model that read the code, after the fixes of bulk commands for 0.5.0.

**How it showed.** A bulk `cancel` or `terminate` sent only run IDs. If a listed run was purged and its ID started again before its batch,
the command ended the new run. That takes a short run retention, and a low rate or a console dialog that stays open.

**Fix.** Both requests take the precondition `instanceId`, which the CLI and the console set. `resume` and the holds have none: they can be
undone or are harmless, and an upgrade needs the holds.

**Cost.** The field is of version 5, so these two bulk commands of the new CLI and console fail until the upgrade has ended.

**Test.** `InstancePreconditionTest`. `BulkRunIdReuseTest` shows that `resume`, `timeouts hold` and `timeouts release` still change the later run,
and is expected to fail.
