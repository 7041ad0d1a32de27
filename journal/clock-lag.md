# Catch-ups, and a suspension beside restarted nodes

This continues cluster-time.md and clock-majority.md.

## A deadline moved without a catch-up

`mixed` seed 43522 on eaa0b6c moved a deadline by 156 ms after a suspension of 69 ms. One wall clock was an
hour fast and the third node was cut off, so the possible lag was an hour. When that node returned it fell to
69 ms. Log time did not jump, but the counter took the whole interval since the previous entry, plus 50 ms, for a jump.

| Option | Result |
|---|---|
| Write entries more often during a lag | Not built. An election would still count in full. |
| The leader states since when its own clock has not stepped | Not built. A leader that never lagged misses its predecessor's lag. |
| Measure the interval on the event loop's clock | Not built. NTP slews that clock, and an overestimate fires early. |
| **Each entry states a lower bound on the time since the previous one** | The seed passes with only this change (6a16a3c, applied to ea95f00). |

Every replica notes when a batch enters its log, so the bound survives an election. A leader that has
restarted knows only its uptime. The rest of that outage still counts as a catch-up, which is late and not early.

## A suspended survivor

7311692 let a restarted node's wall clock end the lag of a suspended one. clock-majority.md removed that, and
loosened the checks: any suspension beside any restart could delay timeouts for 15 minutes.

Both behaviours cannot be had in full. One node of three is up, and its wall clock gains 3 s on its monotonic
clock. A second machine boots and shows the same time. That is a suspension, or a majority's step while a node
kept running, and no clock or message differs. 7311692 trusted the wall clocks, and so fired early after a step.
`SuspensionTest.longSuspensionBesideRebootedPeer…` runs both histories. All other cases have evidence or room:

| Case | Rule |
|---|---|
| Only the peer's process restarted | Its machine's monotonic clock kept running. The survivor remembers that clock's last reading, and steps to the lower bound that it proves. |
| The lag is at most 1.5 s | Only larger steps of a majority must be quarantined. If all votes copy one interrupted clock, the wall clocks decide. |
| A node that kept running has not answered yet | The vote waits for it for up to 1 s. |
| No majority answers | `latest` includes a lag of up to 1.5 s, so no deadline moves. |

What remains is a suspension of over 1.5 s while every reachable peer has rebooted or is unknown to the survivor.
No monotonic clock within reach then spans the suspension, as after a suspension of all machines. The simulator
allows a lag for such a reboot, which 7311692's did not; otherwise its allowance is again that commit's. Its power
losses now reset the monotonic clock, which they did not before. Without that the old check might have passed, wrongly.

| Not built | Reason |
|---|---|
| Each node stores its boot time in a file | The survivor's memory gives the same evidence without a disk format. |
| Always widen `latest` to the wall clocks | After a wrong step, a 500 ms timeout would last up to 15 minutes. |
| Workers' monotonic clocks as witnesses | They can reboot too, and no worker's clock may affect a timeout. |
| `cluster accept-time` | A restart of all nodes already ends a lag. |

Wrong guesses:

- That the proof was needed only in a majority's vote. 11 of 600 `suspended-survivor` seeds failed until the
  steady clock stepped at once and `latest` covered a short lag.
- That a vote for the wall clocks moves every steady clock there. One inside the voted range stayed 12 ms behind,
  and then no longer counted as a witness of the next suspension.
- That the restarted node would follow the survivor's step. With wall clocks 20 ms apart it kept the adopted lag,
  and the interval stayed 704 ms wide. Such a copy now has no vote, and adopts again.
- That the last reading is the best one. It can be seconds wide, so a tighter earlier bound is kept.

`MajorityClockTest`'s random faults still allow a covered lag if the suspended node's wall clock is also wrong,
as the simulator always has. Without that, 34 of 600 seeds fail. Its restarts now keep the machine's uptime.

## A minority moved cluster time

The suite runs 60 seeds of `WrongClocksTest`. On ea95f00, 7 of 3,000 failed:

- **Four had an interval ahead of true time, by up to 825 ms.** A node with a fast wall clock took a slow reply,
  whose range reached that clock, as proof of a suspension. It then vouched for the next such node. The whole range
  must now be nearer to the wall clock than to the steady clock, and the node inherits the peer's uncertainty.
- **Three had no interval for a round trip.** A peer that moved into the agreement looked like a stop of the
  node's own clocks. Now it must also be beyond the agreement.

With 12,000 seeds each, the four random clock tests now fail twice, neither with an early time. In seed 11428 of
`WrongClocksTest`, a node is reconfirming its interval at the final check. In seed 7325 of
`suspensionsOfOneMachineBesideRestartsCauseNoLag`, a node that was cut off for a minute prefers the survivor's
narrower agreement, and a covered lag of 54 ms remains.

## Concentrated clock faults

The rotation found no further failure. A build of 394dccd that drew only clock faults, restarts, added nodes and
network faults failed 4 of 12,000 `mixed` seeds:

- **A timeout was 216 ms early.** Two machines had been suspended, and one had a slow wall clock inside the wide
  agreement. Its steady clock moved onto that wall clock, and then counted as proof that nothing lagged. It now
  moves to the agreement's lower bound unless the wall clock is at the upper one.
- Open: two deadlines moved about 1 ms further than the suspensions had lasted, probably from rounding.
- Open: a node with a wall clock an hour slow was suspended beside a peer that had rebooted just before. The lag was
  covered, but the check allows one only if the peer restarts afterwards.

## Independent review

- **One wrong wall clock put cluster time 5 hours ahead.** The only running node's wall clock stepped by a day, and
  a peer restarted on a machine with 5 more hours of uptime, as a rescheduled container does. That looked like proof
  of a suspension. The tests missed it because their reboots drew a 64-bit origin. Uptimes now carry the kernel's boot ID.
- Seed 7325 passes once the choice between two held agreements counts their possible lags. Covering a peer's short lag
  in `latest` did not help. Seed 11428 no longer fails, for a reason that I did not establish.
- The two deadlines that move about 1 ms too far stay so. A catch-up is known only within whole milliseconds and the
  interval's width, and must be rounded up. Taking it from the 50 ms margin could fire early.
- The third seed is a suspension beside a wrong wall clock and a rebooted peer. It cannot be told from a fast clock
  on that peer. I left the simulator's allowances as they are, so these three seeds of that build still fail.
- 6,000 schedules mixed a wrong minority of 3 to 7 nodes with suspensions, reboots and partitions of any node. Time was
  never ahead. In 32, the possible lag did not cover true time. The three that I traced each had a suspension
  beside a slow wall clock while other nodes were down, and missed by 0.3 to 1.3 s. The assumption in docs/internals/time.md
  named only a clock that is slow by exactly the suspension.

## Sleep and `currentTime()`

The simulator reached neither fix: no handler called `currentTime()`, and nodes did not use
`SystemMonotonicClock`. Now scripts read the time, and `SLEEP_CLUSTER` advances only `CLOCK_BOOTTIME` and the wall clock.

| Code | Result |
|---|---|
| c9415d2 with the monotonic clock read from `CLOCK_MONOTONIC` | Seed 244 of the rotation fails P6 |
| c9415d2 with `currentTime()` from the worker's clock | Seed 173 fails P6 |
| 7311692 with the simulator's new check of `currentTime()` | Seed 94 fails P6 |
| 7311692, three real nodes, an emulated sleep of 1 hour | A 10-minute wait is still open 20 s later |
| This change, the same | The run has completed after 139 ms |

The machine at hand cannot sleep, so a preloaded library added the hour to `CLOCK_REALTIME` and `CLOCK_BOOTTIME`.
The suite's tests of sleep cannot run on 7311692, which reads no clock that counts it.
