# Storms, and the cost of closing a run

## Problem

0.4.0 took 48 to 63 s for a storm of a million timeouts beside 20,000 `short` sends a second, where 0.3.0 took 24 to 26 s.
A `short` send cost 122 to 137 µs against 101 to 106.

## Where the time went

Shares of one node's CPU samples at d1846202, with three nodes of two cores on a shared machine with a load average of 40.

| Part | `short` at 20,000/s | With a storm, saturated |
|---|---|---|
| Loop: archiving the closing run | 4.2% | 2.8% |
| Loop: the rest | 47% | 35% |
| zstd of single rows, on the leader | 6.9% | 3.9% |
| Staging rows | 2.4% | 2.7% |
| Sealing | 3.4% | 3.6% |
| Merging | 3.4% | 6.2% |
| Record log and RocksDB | 11% | 19% |
| Compilers; collector | 7.7%; 1.3% | 11%; 4.8% |
