# A leader with 5% packet loss kept leading

Found by a developer, a model, on virtual machines and with `congested-link` seed 83015. Promise: STORE-8.

**How it showed.** A third of the seconds had a stall of 100 ms or more, and the node stayed fit. In the seed, a command beside an impaired node took over 150 ms.

**Cause.** Loss delays few batches, so no median of round trips shows it. In the seed, a planned transfer between the two healthy nodes left the old leader's last commands unanswered.

**Fix.** [Retransmissions count as latency](../fitness.md#packet-loss), and [a transfer waits for the last answers](../fitness.md#planned-transfers).

**Cost.** A transfer takes up to two ticks longer. Loss is measured only with the native transport.

**Test.** `FitnessTest.leaderThatLosesOutboundPacketsHandsOver`, `leaderThatLosesInboundPacketsHandsOver` and `transferLeavesNoProposalInDoubt`. At 3b9515d2, seeds 82,800 to 83,299 of `congested-link` and `lossy-link` pass.
