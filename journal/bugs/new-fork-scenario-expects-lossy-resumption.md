# The scenario `fork` expected copies that had lost an event to resume

Found by the simulator: `--scenario fork --seed 201919`. Status: fixed. The scenario was wrong, and the refusal right.

**How it showed.** `ForkVerifier` kept partition 2 unavailable, and the scenario timed out.

**Cause.** The newest copy of partition 1 was taken at 3.923 s. At 3.939 s it accepted a run-to-run send. Partition 2 completed that delivery at 3.950 s, and was copied at 4.104 s. No copy holds the event, so serving would be [operator/03](operator-03-fork-loses-transfers.md). The scenario predates that check.

**Fix.** After that refusal, and only if the copies lack log entries that the cluster had at the last copy, the scenario forks again with `--accept-data-loss`. All its checks then apply to the new fork. Its workload and timing are unchanged, and the first answer is due in 25 s instead of 30 s.
