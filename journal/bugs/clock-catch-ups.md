# Deadlines and intervals around a catch-up

Found by the simulator's seeds, and by a model that read the code. None was shown on real processes.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A timeout was early if the possible lag rose, or fell only partly, with a catch-up before a restarted leader's first entry | Such a leader counted only the fall of that bound | It counts the whole jump if the bound has changed at all. Timeouts that began in the lag are then late by the outage, at most by that lag | `CatchUpCounterTest` |
| A node with right clocks reported a possible lag for up to 0.1 s, which moves deadlines: 14 of 1,500 seeds of `SuspensionTest` | A suspended peer, and an outdated sample of one that had been suspended before, outvoted it | Its `latest` covers a short lag, as that of a suspended node does | `SuspensionTest.outvotedNode…`; the 1,500 seeds pass |
| `mixed` seed 43522 of ea95f00 moved a deadline by 156 ms | See [clock-lag.md](../clock-lag.md) | Each entry states the time since the previous one | `CatchUpTest.elapsedTimeIsNotCountedAsCatchUp` |
| A node had no interval 4 to 6 s after all faults, in 1 of 1,000 seeds | See [clock-lag.md](../clock-lag.md) | The same file | `WrongClocksTest`; 1,500 seeds pass |

A restarted leader still counts nothing if a further suspension equals the catch-up within 50 ms. Its entry then equals one after an
outage during a quarantined step, which must not extend timeouts. That needs a [suspension without a witness](replication-08-early-after-suspension.md).
