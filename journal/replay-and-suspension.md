# Replay and suspension

## Problem

A handler is blocking Java code, and 20 million of them wait at once on workers that crash all the
time. Most tasks belong to a short run that this worker has not seen recently. A few runs have tens
of thousands of entries and resume hundreds of times a second; replaying those at every resume is
quadratic. The same code must also run on one thread in the simulator.

## Options

1. **Unwind and replay.** A call that needs the node throws a stackless `Error`, and the next task
   calls the handler from the top. An idle run costs no worker memory.
2. **Block a virtual thread** and resume it with the new entries. The cost per resume is constant,
   but each waiting run holds a stack, and its next task must come to the same worker.
3. **Both**, selected by the cost of a replay.

Options 1 and 2 are the two branches of `HistoryCursor.awaitAnswer`, so there is no removed commit.

## Measurements

A throwaway driver called `HandlerExecution` (commit `93c871b`) directly, without a network: 256
handlers in flight on virtual threads, 256-byte events, a 130-byte JSON result for each step. Every
figure includes one new step and building the commit. They are process CPU per task on two cores of
an AMD EPYC with JDK 25, over the three rounds after a warm-up round. Other jobs kept the machine at
a load average above 40, so the figures are high and only their ratios are reliable.

| Task | CPU µs |
|---|---|
| Replay of 1 entry | 9.9-10.9 |
| Replay of 5 entries | 10.7-15.7 |
| Replay of 17 entries | 18.8-26.6 |
| Replay of 39 entries | 38.0-48.1 |
| `shipment` at its second event (3 entries) | 11.9-15.5 |
| Resume of a blocked handler (67 to 8,000 entries) | 5.2-8.0 |

- A blocked handler held 22.7 KB of heap (10,000 handlers, before JIT warm-up). For 20 million runs
  that is 450 GB, which excludes option 2 alone.
- A replayed entry costs about 0.8 µs, so 50,000 entries would cost 40 ms at every resume, which
  excludes option 1 alone.
- Parsing and replaying 50,001 entries took 1,249 ms as the first work of a new JVM, including class
  loading and Jackson's start-up, and then 295 and 145 ms. Reading the pages from a node is not
  included. The first figure misses the 1 s target on this loaded machine.

## Decision

Option 3. An entry, an event and a KiB of payload each count 1, and a handler blocks from a count of
64, where a replay costs about six resumes. It also blocks to read a further page, so a cold replay
holds one page at a time. At most 256 suspended handlers stay in memory. A cached handler has seen
only committed entries, so it needs no invalidation when another worker extends the run.

A short run unwinds at every commit, also between two steps. Blocking there would save a few
microseconds, but with one rule the simulator runs the same path as production for short runs.

## Details that the first design lacked

- A status value that is set just before a step caused a commit, an unwind, and the same commit
  again. `HistorySlice.reachedStep` marks the code up to that step as a replay. It also mutes the log.
- An idempotency key made from the history position changes if a deployment inserts a version marker
  before a step that has started but has no result. The key's position does not count those markers.
- A handler that catches `Throwable` in a loop cannot be unwound by any exception. After 10,000 calls
  the run is parked with that cause and the thread is stopped for good.
- A step result is committed before a handler's crash is reported. Otherwise each of the five retries
  would repeat the step.
- At first a credit was returned only after the commit's answer, which caps a worker at 1,024 tasks
  per commit latency. In an overloaded run (20,000 sends/s, ack p50 76 ms, two workers at 0.89 cores
  and 45 µs per send in total) the handler backlog stayed near 70,000. A credit now travels with the
  commit. The nodes were saturated in that run too, so it does not show how much the cap contributed.

## A worker under load

With credits returned early (`14a0c4c`), one worker with a 64 MiB heap and the serial collector served
`scripts/bench-local --runs 30000 --rate 8000 --duration 25s` with a backlog of at most 143 tasks,
send-to-handler p99 35 ms and no wrong answer. It used 98 µs of CPU per send, on shared cores at a
load average above 50 and with Flight Recorder on. In the 15 s recording the JIT compilers took about
40% of the worker's CPU, handler threads 30% and the I/O thread 25%, and no method had more than 5 of
about 150 samples. Nothing was tuned on that evidence; it needs a longer run on idle cores.
