# A rate-limited step never started if its permit had to last for over 795 ms

A known issue of 0.4.0.

**Cause.** The validity had that maximum, so that pauses of workers could cost at most a third of the rate.

**Fix.** The maximum applies only to a single miss. If the same run, or the same queue's grant, misses again, the delay is lasting, and the
validity doubles until it suffices. The bound for each second holds for any validity. The logged bounds and an idle ledger are kept until
a long permit has passed. The first probe after an increase has at most 795 ms, so that one slow run does not slow the limit for long.

**Cost.** While a step needs a validity `v`, its limit issues `1.2 s / (1 s + v)` of its rate, to all workers. A partition issues such permits
only from version 5, because a successor of 0.4.0 would lower the bounds too early.

**Tests.** `LimitProgressTest.stepStartsOnAWorkerBeyond795Millis`, `PermitValidityTest.onlyRepeatedMissesRaiseTheValidityWithoutABound`,
`LimitLedgerTest.longPermitKeepsItsBoundsAndItsLedger`.
