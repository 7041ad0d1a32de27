# With `--add-opens`, a step that returns a string parks its run

Found by a developer, a model, at d1b5407.

Status: fixed

**How it showed.** The worker of `journal/reproductions/thread-local-outlives-handler.py` was started with
`--add-opens=java.base/java.lang=ALL-UNNAMED`. Its first run parked with a `StackOverflowError`. Without the option, and
with it at ea95f00, all runs completed.

**Cause.** `InstanceFields` recognized the JDK's classes by their closed packages. `ValueComparison` therefore compared the
field of a boxed number, which reflection boxes again.

**Fix.** A class of the boot or platform class loader always counts as encapsulated.

**Test.** `OpenModuleTest`, whose process did not end without the fix.
