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
child keeps the pipe open. A host that is deadlocked keeps its running steps, as does a Java worker whose steps hang.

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

## A host that stalls

While one thread holds the interpreter's lock, the sidecar is healthy and Python starts nothing. Credits, timeouts and permits all followed the sidecar
(`bugs/sdk-03`, `07` and `11`). The alternatives below were rejected by reasoning, and not built.

| Question | Option | Verdict |
|---|---|---|
| Which tasks leave | A handler's thread in the sidecar gives up its wait | It can be blocked in a write to the full pipe, and its channel has an invocation outstanding |
| | The unread bytes of the pipe | Python's reader takes the first frame without the lock, so that frame looks read |
| | **Handlers start only after the answer to a ping. While one is 0.5 s overdue, the loop releases each task without an unrecorded step** | Chosen. Most such tasks are still queued, so the existing release applies. Executing ones left too at first, which [spread the stall](bugs/stalling-handler-spreads-to-all-workers.md) |
| A host that stalls again and again, or a handler that holds the lock itself | Always release | It would never execute, even as the only worker |
| | Keep the tasks if the node has no other worker | Two such workers would pass them back and forth |
| | **A task that comes back at the same position stays** | Chosen. No other worker could execute it |
| The start of an attempt | The host asks, and the sidecar answers | A third round trip for each step, and the answer can wait in the pipe too |
| | **The host reports the start if the step has a timeout, and compares the permit's expiry with the machine's monotonic clock** | Chosen |
| How it reports | An ordinary write | That releases the lock, just when a parallel step may be waiting to take it for seconds |
| | **`write` through `ctypes.PyDLL`, which keeps the lock** | Chosen |

A step that has started cannot leave, and its timeout goes on. Python may still switch threads between the report and the function's first line.
A host of protocol version 1 answers no pings, and behaves as before.

## Cost

The figures are from two cores of a machine with a load average of 50 to 130, so they vary by a factor of two. The
[manual](../docs/reference/measurements.md#python) has the comparison with Java.

The first measurement gave 3 to 6 ms of Python's CPU for each step in short runs, although replaying one took 74 µs. The first guess was a convoy on the write
lock, because the process had 60 to 160 context switches a step. But a single run was as slow as 64. The cause was the SDK's rule that a
handler unwinds and is replayed before each step until its history has 64 entries. That is cheap at 2 µs an entry, and quadratic at a round trip
an entry. The sidecar now tells the SDK that an entry costs 32 times as much.

| 64 concurrent runs of 20 steps | Python's CPU a step | Sidecar's | Context switches | Steps a second |
|---|---|---|---|---|
| First version | 2.9 ms | 3.0 ms | 66 | 160 |
| Combined writes alone | 2.4 ms | 2.6 ms | 54 | 209 |
| The cost factor alone (50 steps) | 0.68 to 0.78 ms | 0.72 to 0.88 ms | 19 | 800 to 1,030 |
| Both (50 steps) | 0.64 to 0.73 ms | 0.65 to 0.86 ms | 13 to 14 | 740 to 1,120 |

Without pipes and threads, a step takes 56 µs in Python, so about nine tenths of the rest is switching between threads and processes. The next
step would be to let a waiting handler read the pipe itself, which saves two of the four switches of a call. That was not tried.

## Faults

The example ran from the wheel and the archive on three nodes, with two workers and 24 clients for 75 s. Five workers were killed, three
stopped for 4 s and two closed, and two sidecars and a node were killed. All 677 shipments were delivered with three scans and one booking each. No history had a failure, and no sidecar outlived its host.

Two earlier attempts stalled, and the client got a `pending` reply. The first guess was that the failover had ended the node's wait early. The HTTP API
permits that, so the client now waits again, but it was not the cause: the workers knew only the address of the killed node.
