# Order of pipelined sends

## Problem

A consumer that forwards a topic with `sendAsync` expects a run to get its events in the order of the
calls. The client retried each send by itself, with a random backoff, so a leader change shuffled
them. A healthy cluster never did, so users' tests passed.

My first reproduction killed a node under 24 runs of 400 pipelined sends, and 7311692 reordered
nothing: a lost connection fails its requests in order, and they wait for the next leader in order.
A graceful stop reordered 7 of the 24 runs, because redirected sends overtake those that back off.
The test therefore stops the node with SIGTERM.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| One send in flight per run | One send per round trip is 100 to 700 a second; a run must take 5,000 |
| Each send names its predecessor's reference ID, and the engine checks it | Not transitive. If B is a duplicate of an old event, C passes its check while A is still refused |
| Each send names all pending predecessors | About 60 lookups a send at 5,000/s, on the runs whose mailboxes have spilled |
| A sequence number per client in the run's record, as Kafka's producers have | State for every client in every run, with no time at which it can be deleted |
| The leader's session remembers refused requests | Misses refusals that are decided when the entry is applied: after a split, or while an expired run is deleted |
| One request in flight per run, which carries all waiting sends | Chosen |

A leader appends the sends of a request consecutively, so whatever it applies is a prefix. Nothing is
stored, and a node of 7311692, which ignores the new field, simply gets the sends one at a time. The
price is that a send behind another waits up to one more round trip.

## Three holes in that design

- **An attempt that the client gave up** can sit in a socket through a partition, and arrive after a
  later send was accepted. Each frame from a node now has its monotonic clock, and a request has its
  deadline in that clock. A send ends unknown only at its deadline, after which the node refuses it.
  For that, a send in doubt that gets `RUN_NOT_FOUND` is now repeated until its deadline. The simulator
  did not find this hole with the check removed (600 seeds), so a test against a real node covers it.
- **The quota** can refuse a large A and accept a small B. If the reply is lost, the retry may accept A.
  A following send therefore also reserves the size of the largest one before it. If only that refuses
  it, the client repeats it as the first of a request.
- **A send-with-start** behind a send that got `RUN_NOT_FOUND` has the same effect, so it always begins
  a request.

A caller cannot stop sending at the instant of a failure, since its future completes on another
thread. So the run's sends are refused for 100 ms more, or until the failed one is repeated.

Those 100 ms first counted from the failure on the I/O thread. In a rolling upgrade on an overloaded machine, a client of 0.3.0 completed the first failed future
about 280 ms later, and 2 of 17,000 pipelined sends overtook a failed one. The time now counts from when the caller has the results of all its open sends to the run.
A longer constant would only have moved the limit. Counting the refused later sends as open would block a steady sender for good, so they do not count.

## Results

Three nodes on a shared machine, one run, 40,000 sends of 1 KB with 2,000 in flight, four times in a
row from a cold start. These are short runs, not steady state.

| | Sends/s | Runs reordered by a stop, of 24 |
|---|---|---|
| 7311692 | 15,200; 18,300; 21,000; 17,700 | 7 |
| Ordered | 9,900; 11,300; 19,800; 16,100 | 0 |

With ordering switched off, the `pipelining` scenario fails its first seed.

## One request for each linger

With a warm cluster and events of 256 bytes, ordering did cost throughput. A request carried 256 sends,
and each waited for the leader's linger of 8 ms, which allows 32,000 a second. A request of 128 sends or
128 KiB now starts a turn at once, and may carry 768 sends.

`PipelinedSendsBenchmark ADDRESS 6 256`, on three nodes of two cores, from a cold start:

| | Sends/s, in thousands |
|---|---|
| 7311692, unordered | 37; 71; 43; 63; 40; 73 |
| Ordered, ea95f00 | 22; 26; 29; 29; 27; 30 |
| A large request does not linger | 29; 31; 42; 47; 48; 39 |
| **Also 768 sends in a request** | 36; 39; 36; 57; 68; 63; 67 |

## No time limit

The 100 ms failed again in 0.4.0 ([the bug](bugs/clients-03-order-rested-on-time.md)). The root problem: these two histories look alike to the client.

1. Send F fails, its future completes, and the caller has not looked yet. It pauses, and then sends G. G must be refused.
2. Send F fails, the caller sees that and gives F up. It sends G. G should pass.

Only the caller can tell them apart, so the options differ in which signal they take from it.

| Option | Verdict |
|---|---|
| A longer time, such as the request timeout | Moves the limit. A caller that joins a million futures at the end still reorders |
| Watch whether the future was joined or had a callback | A callback that only collects results looks attentive. It also needs a subclass that overrides every reading method |
| A weak reference to the future | Ends at the collector's whim |
| A list of all failed sends, which must be repeated in order | Strictest, but independent senders to a hot run, each with its own backoff, would never empty it |
| Block until F is repeated, or an explicit call | A server behind a load balancer gets F's retry on another instance, and would refuse the run for good |
| **Block until F is repeated, or a send that was refused behind it** | Chosen. A caller that has not looked repeats nothing, and every caller that retries gets through |

A blocking send leaves no block, since its thread has the result before its next call. A caller that never retries has no signal at all,
and the load generator is one. So it needs an option, `independentSends()`.

What remains: a stream with duplicates contains calls that look like repetitions. A duplicate of F ended the block in 0.4.0 too. A duplicate of G would
newly have done so, so skipping F waits for the old 100 ms after F's delivery. Thus no caller is worse off than in 0.4.0, and the order of a
stream without duplicates depends on no time.

### Two callers, one run

A tester broke that within minutes: a second thread's payment was refused behind a failed scan, and its retry counted as the skip. 117 scans then
passed the failed ones. So each thread now also has a block of its own, at its first failed or refused send. Only that send's repetition, from any
thread, or that thread's own skip ends it. The block for all threads stays, for a pipeline that moves between the threads of an executor.
An explicit pipeline object would be exact, but no existing program has one.
