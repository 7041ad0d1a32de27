# Cluster time

## Problem

A log stamp cannot be taken back, so one clock that jumps an hour must not reach the log. A majority
vote over wall clocks gives that with three live nodes. The hard cases have two: one node is dead and
a survivor's clock jumps, or a node restarts with a wrong clock next to one survivor. Two wall clocks
an hour apart have no majority, yet timeouts must go on.

## Options

Only option 4 was built. The others were rejected on the cases named.

1. **Vote on wall clocks (Marzullo).** Safe, but with two survivors the interval is an hour wide.
   With strict overlap, clocks that differ by more than a round trip never agree at all.
2. **Option 1, intersected with the last interval, held on the monotonic clock.** Handles the jump.
   When the new vote and the held interval are disjoint, a node cannot tell a majority's step from
   its own suspension. A restarted node has nothing to hold. The held interval widens by the drift
   bound even when nothing is wrong with it: 1.8 s an hour at 500 ppm.
3. **One time server, such as the controller leader.** Puts the controller on the data path.
4. **Vote on steady clocks.** Each node removes its own wall clock steps, which it can see exactly by
   comparing with its monotonic clock, and votes with the result. A vote outside the agreement is
   moved to its edge. Holding, quarantine and outvoting become one mechanism, and a peer that seems
   to jump is evidence about the observer, since steady clocks do not jump.

## Decisions within option 4

- **The majority is among the clocks that answer, at least two**, once one of them has been
  synchronized. A majority of the sampled set would stop a partition with two live replicas in a
  five-node cluster that has three nodes down. A cold start does need a majority of the sampled set.
- **Agreement is judged by the gap between clocks, not by the interval's width.** A limit on the
  width would turn a slow network into an outage.
- **When two synchronized clocks disagree**, the one that saw a pause or a wall clock step since its
  last agreement yields. Otherwise the later one wins, because a suspension only loses time.
- **No slewing during the quarantine.** At 1 ms per second toward a majority's wrong step, a 5 s
  timeout would fire 5 ms early.
- **A forward step is accepted after 15 minutes; a backward step only slews.** Never accepting would
  leave a cluster behind for good after a laptop sleeps. The cost: wall clocks that are wrong together
  for 15 minutes do expire waits early.
- **`getInterval` reads the wall clock on every call**, before the monotonic clock. That is the only
  local sign of a suspension, and in this order a preempted thread causes no false alarm.

## What the tests found

`MajorityClockTest` checks every interval against true time under random kills, pauses, isolation,
loss and drift on all nodes, and steps and suspensions on one. The first version failed about a
quarter of 1,000 seeds.

- **A restarted node took the time of a suspended survivor**, seconds behind, although its own wall
  clock was right. The survivor had seen its wall clock gain and could not tell why. It now publishes
  that gain as a possible lag, and a new node whose clock falls inside it settles the question.
- **The published uncertainty was capped at half the allowed skew**, which made a correct clock look
  wrong next to a peer that was 700 ms behind. The cap is now the whole skew.
- **Suspensions of 2 to 5 ms passed under the step threshold.** Detection now uses 0.5 ms. Two cases
  cannot be seen locally and were taken out of the random test: a suspension within the wall clock's
  1 ms resolution, and one that a backward step cancels before the next reading. The second has its
  own test and is listed in docs/time.md.
- **A lone node slewed at 1,000 ppm while its uncertainty grew at 500 ppm**, so a restarted peer
  adopted a time 360 ms off. Slewing now adds to the uncertainty.
- Wrong guess: that a cluster slews at the 1 ms per second of one node. It moved 501 ms in 1,000 s,
  probably because each node is held to its peers' earlier samples, which widen at 500 ppm.

5,000 seeds pass now (`-DseedCount=5000`; the default is 60). A node sends 16 clock messages a second
at any cluster size (checked at 300 nodes).

## What the simulator found

The cluster simulator suspends any node, not one fixed node. It found early deadlines in 14 of
10,000 seeds; journal/simulator.md has the cases. Three changes followed:

- A lagging steady clock steps to its wall clock when a peer's steady clock confirms that time.
  Before, it stopped at the edge of the agreement, and two such clocks outvoted the correct one.
- A backward wall clock step also starts a new confirmation, so that it cannot hide a suspension.
- Readiness uses `isAvailable`, which tolerates a confirmation in progress. With a wall clock that
  ran 8% fast, every occasional call of `getInterval` saw a step and returned null.

Letting `latest` cover a majority of wall clocks would make overlapping suspensions safe too. It was
rejected: after a laptop sleeps for an hour, every new timeout would wait for the 15-minute quarantine.

## Open

A machine whose two clocks both stop can compute one early deadline before it hears from a peer.
Closing that needs a round trip before each deadline. Followers could instead raise `latest` when
they acknowledge an entry, but that makes the entry's contents depend on the acknowledgements.

## Open: a majority that was suspended

When a majority of machines resume from a suspension and reach no node that kept running, their
monotonic clocks lag and their wall clocks are right. That looks exactly like a forward step of the
wall clocks, so it is quarantined. A timeout that starts during the quarantine and is still open when
cluster time catches up fires early by the lag. This follows from the code; it was not run.

| Option | Cost |
|---|---|
| Keep the quarantine (today) | That early timeout. [guarantees.md](../docs/guarantees.md) states the assumption. |
| Widen `latest` to the majority of wall clocks | No early timeout, but every timeout that starts in the quarantine lasts until its end: 500 ms becomes 15 minutes. After a wrong step that is then corrected, it is late by the whole step. |
| Log the possible lag, and add it only to timeouts that outlast the quarantine | Needs a field in the log entry, and misses a catch-up caused by a node that answers sooner. |
| Read `CLOCK_BOOTTIME` | Tells a laptop's sleep from a step, but not a virtual machine's. |

None of the other three was built. The last two together look best.
