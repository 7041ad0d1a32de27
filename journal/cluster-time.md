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
  own test and is listed in docs/internals/time.md.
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

## A majority that was suspended

When a majority of machines resume from a suspension and reach no node that kept running, their
monotonic clocks lag and their wall clocks are right. That looks exactly like a forward step of the
wall clocks, so it is quarantined. A timeout that started during the quarantine fired early when
cluster time caught up: 3 of about 300 seeds, by up to 4.6 s.

No fixed deadline suits both explanations. After a suspension it must be counted from the wall
clocks, and after a wrong step from the steady clocks, and the node learns which only later.

| Option | Cost |
|---|---|
| Widen `latest` to the majority of wall clocks | Every timeout that starts in the quarantine lasts until its end: 500 ms becomes 15 minutes. |
| Add the possible lag only to timeouts that outlast the quarantine | Misses a catch-up caused by a node that answers sooner, or by a restart. After a wrong step, long timeouts are late by all of it. |
| Read `CLOCK_BOOTTIME` | Tells a laptop's sleep from a step, but not a virtual machine's. Java has no call for it. |
| Each node logs the sum of its own catch-ups | The sums of two leaders are not comparable, and a restart catches up without any process seeing it. |
| **Log the possible lag, and derive the catch-up from the log** | A deadline can move while its wait is open. |

Only the last was built. A catch-up and a corrected step both end the possible lag, but only the
catch-up makes log time jump. So the partition counts the smaller of the two changes between
consecutive entries (`CatchUpCounter`), and a wait that opened during a possible lag moves its deadline
by the count since then, at its run's next command. The old deadline stays in the timer index and
causes that command, so a catch-up rewrites no run in bulk. With healthy clocks the new fields are
zero and take no bytes.

- **Time without entries looks like a jump.** A leader therefore writes an empty entry every 100 to
  200 ms while a lag is possible. An outage at the moment of a correction still counts, which is late
  and not early.
- **Jitter would add up**, since each decrease counts and no increase is subtracted. Decreases of up
  to 50 ms are ignored, and those timeouts get 50 ms more in return.
- **The bound must be zero when one of two survivors has a wrong clock**, or an ordinary fault would
  move deadlines. The first design gossiped a per-node upper bound, which drifted by 1.8 s an hour.
  The one built has no state: a node whose wall and steady clocks both match the agreement was not
  suspended.
- **The node that kept running was outvoted**, and moved its steady clock back before the others had
  read it. It now stays where a majority of wall clocks confirm it.
- **Run-to-run sends had the same flaw.** Their commit time came from `latest`, so a target on a
  partition that had already caught up seemed to have started later, and the send was refused.
- A backup lacks the counter, so a restore moves such a deadline by its whole possible lag.

The first 5,000 seeds showed that one machine suffices for a lag: it was suspended while its wall
clock drifted by 55 ms, and its only peer had restarted and took its time. Trusting the restarted
peer instead would be early whenever that peer's wall clock is the wrong one. The possible lag covers
the case, so the simulator now allows a lag there too.

With round trips of up to 40 ms, consecutive suspensions shorter than that left `latest` up to 22 ms
behind true time in 9 of 3,000 seeds of `SuspensionTest`. The possible lag covered each, and a lag of
up to 50 ms is simply added to the deadline.

The wider budget then found four more clock bugs, listed in journal/simulator.md. Three had one cause:
a forward step was trusted on the word of a single other clock. Each now has a unit test.

One of 100,000 seeds on 9cde89e found another: a timeout 126 ms early. A machine resumed, and reached
only a node that had just restarted with a wall clock 0.3 s slow. A node whose two clocks match was
taken as proof that there is no lag, but those of a restarted node match by construction. Dropping that
rule would give two survivors a possible lag of an hour whenever one wall clock is an hour fast. My
first fix (53a6429) dropped it while any node reported that a suspension may explain its own difference.
That moved a deadline without cause in 10 seeds of about 35,000; a slow reply, whose range is wide, is the
likely reason. The rule is now dropped only for a node that has met no other kind of peer since it started. A
suspension that equals the restarted node's error to a few milliseconds remains undetectable.

Waits that were open before the suspension are still late until the catch-up. Firing them sooner
would be early after a wrong step, so P7 keeps its assumption and P6 loses it.

## Open: both clocks of one machine stop

Such a machine can compute early deadlines until it hears from a peer, for at most 0.5 s, and only if
its suspension was too short to cost it the leadership. The simulator met the case once by chance: a
drifting wall clock was set back by 33 ms during a suspension of 29 ms, and a deadline was 26 ms early.
It now turns exactly such suspensions into pauses.

The counter does not help, because the leader does not know of a possible lag when it stamps the
entry. Closing the gap needs a clock round trip before each entry, or a time in each Raft
acknowledgement plus a later entry that corrects waits by their opening time. The second still fails
if the leader dies in between. Neither was built.
