# A recovery discards the copy of a survivor that is replaying a split

Found by an independent checker, a model, in the simulator at 8bf1b795. It was not shown on real processes. Promise: RECOVER-3.

Status: fixed

**How it showed.** With `LostMajorityScenario.MAX_FAULT_DURATION` raised to 5 s, 1 of 600 seeds of `damaged-majority-with-faults` lost
an acknowledged event: 8500521. Two voters of partition 5 were damaged. The third, node 1, had its log up to index 54, and lost power for 2.8 s.
It answered the inspection of `recover --accept-data-loss` just after its start, and the command chose a damaged replica with index 47. Node 1
then discarded its copy. Dry runs before the outage and 0.4 s after the start named node 1.

**Cause.** From the trace: partition 5 had split off from partition 1, and node 1 applied that split again only 2 ms after its answer.
Until then it reported no replica of partition 5.

**Fix.** An inspection has a new field, `replaying`, which a node sets during `StartupReplay`. The recovery is then refused with
`UNAVAILABLE`. The replay ends without a peer. The recovery of partition 0 is refused too, because a replaying replica reports the voters
of its applied state. The elections of a fork already waited for the replay.

**Rejected.** Giving no answer during the replay: a recovery bans a silent node that is marked dead. A further check for a second split
in the child's log proved needless: the replay covers that log as soon as the child has state.

**Cost.** The operator repeats the command after the replay. Nodes of earlier releases neither set nor read the field.

**Test.** `ReplayingSurvivorTest`. Without the fix, the command forces a lagging replica, so the bug needs no damaged disk.
Seed 8500521 passes with the changed classes on top of 8bf1b795, and its trace shows the refusal.
