# Each task opens the resources of its thread again

Found by a developer, a model, at c182902c. Promise: a program that follows the docs of ea95f00 keeps working.

Status: fixed

**How it showed.** A step uses a socket from `ThreadLocal.withInitial`. In `journal/reproductions/thread-local-resource-is-reopened.py`,
100 consecutive runs opened 100 connections, which nothing closes. At ea95f00 they opened 1.

**Cause.** `ThreadLocalCleaner` [removed every value](k9-thread-local-outlives-handler.md) after each job.

**Fix.** It keeps an `AutoCloseable` other than an in-memory stream, and a direct buffer. For a subclass of `ThreadLocal`, as from
`withInitial`, it also keeps a value that has one among its first 64 objects. The script now opens 1 connection, and
`thread-local-outlives-handler.py` still sees no value of another run.

**Test.** `HandlerThreadPoolTest.threadKeepsOnlyItsResources` failed without the fix.

**Cost.** Another run sees a kept value, as at ea95f00. A wrapper that is `set` on a plain `ThreadLocal`, or that holds only a native
address, is still removed.

**The warning of JDK 25.** The same script prints "sun.misc.Unsafe::objectFieldOffset has been called by ThreadLocalCleaner", which
ea95f00 does not. It breaks no promise and is unchanged. No public method lists a thread's values, and a new thread for each job would
bring this bug back. docs/workflows.md names the option that avoids the warning.
