# A node had no cluster time after all faults had ended

Found by `WrongClocksTest` at ea95f00, in 3 of 3,000 seeds. Promises: P7, TIME-7. Status: fixed

**How it showed.** A node had no interval for a round trip, 4 to 6 s after the last fault.

**Cause.** A peer that moved into the agreement looked like a stop of the node's own clocks.

**Fix.** Since e02860d, [the peer must also be beyond the agreement](../clock-lag.md#a-minority-moved-cluster-time).

**Test.** `WrongClocksTest`, of which [1,500 seeds passed](clock-catch-ups.md).
