# More attempts ran than a concurrency limit allows, during a network partition

A known issue of 0.4.0. **Status: fixed if the worker reaches the limit's leader, and otherwise open.**

**Cause.** The limit gives away a permit that nobody has renewed for 5 s. A worker renewed only the permits of tasks without a leader. A leader
that kept its majority, but was cut off from the limit's partition, renewed nothing, and its workers did not know.

**Fix.** A leader whose lease is half over tells those workers each second, and they renew the permits themselves. Workers of 0.4.0 ignore the notice.

**Cost.** Such permits count twice for up to 8 s after the connection has returned.

**What remains.** If the worker is cut off too, two pairs of histories look alike for as long as the cut lasts:

| Observer | One history | The other | What the manual promises for the other |
|---|---|---|---|
| The limit's leader | The worker and the run's majority are cut off | They have died | Other runs overtake the unavailable ones |
| The worker and the run's leader | They are cut off from the limit's majority | That majority has died | Running attempts continue |

So the bound needs one of those promises to go. Neither was built:

| Option | Verdict |
|---|---|
| The worker interrupts an attempt without a renewal | Each outage of the limit's partition repeats steps and makes at-most-once outcomes unknown, and a step can ignore the interrupt |
| The limit keeps a silent partition's permits until that partition answers | A dead partition can stop the limit for all others. A cut often elects a new issuer too, so the holders of each limit would have to be in its log |

**Tests.** `LimitPartitionTest`, whose second test is expected to fail, and the second half of `limit-outage`.
