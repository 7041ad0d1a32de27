# Python workflows through a sidecar

## Problem

Mailrun had only a Java SDK. A port would repeat the worker, replay and most of the client, over 10,000 lines that decide answers and
that the simulator covers only in Java. So a JVM beside the Python process runs the real worker, and one generic handler forwards each
call. The Java stack mirrors the Python stack, and the SDK gained only two hooks: a failure that carries another language's type and
stack trace, and a way to park from the handler.

## Decisions

**One pair of pipes with channels.** A Unix socket for each thread would save two thread switches a call. It was not built: 256 handlers,
256 cached ones and parallel steps exceed the common limit of 1,024 descriptors, an interrupt closes a blocked Java channel, and a socket
needs a directory that survives `kill -9`. The pipes are the sidecar's standard streams, so Python's own `print` cannot reach them, and the
launcher sends the JVM's messages to standard error.

**The kernel's state of the process, not heartbeats.** A heartbeat needs the interpreter's lock. A step that holds it for 3 s, in a large
regular expression or a C extension, would lose its task at every attempt. The sidecar reads `/proc/PID/stat` ten times a second instead. That also finds a dead host whose forked
child keeps the pipe open. A host that is deadlocked keeps its tasks, as does a Java worker whose steps hang.

**Every fault halts the sidecar.** If it threw into the handlers, each place that catches an exception could record the fault as a step's failure. A
halted JVM is a lost worker, for which the nodes have rules. The first version missed one case: while the host was stopped, the sidecar still
committed the timeout of its step. An interceptor now holds commits back meanwhile.

**Calls are forwarded while a handler unwinds.** Python could raise locally and save one round trip a task. Forwarding gives Java's
results by construction, including the parking of a handler that catches the suspension endlessly, and it bounds the host's threads.

**Decoding is optimistic.** A codec that called back into Python would cost two round trips a payload. `readPayload` returns the bytes or the
recorded error in one, and only a failure needs a second call. Sending payloads with the wait would save that one too, but a recorded error has a position in the
history, so the call must happen where the handler makes it.

**The client uses HTTP,** so that a process that only sends needs no JVM.

**The wheel is packed with `jar`.** setuptools would have made Python a dependency of `make dist` for Java users.
