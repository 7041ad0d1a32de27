# Waiting nodes saturate their seeds, so a large cluster cannot be formed

Found in [the run on 204 machines](../fleet-0.5.0.md), at ef7a4d81. Promise: `cluster init --wait` forms a cluster of the waiting nodes.

Status: fixed

## How it showed

With 204 one-core nodes, TLS and three seeds, `cluster init --wait 3m` ended with "Every seed must be up", although all were. That seed's machine lost half its core to its host,
and had 1,507 open connections. With 25 seeds, the cluster formed at once.

## Cause

Each poll of a waiting node was a new connection, 500 a second in all. That rate was chosen before TLS, and a port's handshakes get a quarter of the loop.
The request of `init` competed with them for a handshake, and timed out.

## Fix

A waiting node keeps one connection to each seed, if the seed's answer says that it reads further requests. A seed of 0.4.0 does not say so.

| Option | Verdict |
|---|---|
| A lower rate | Not built. At 50 a second, one of 1,000 nodes would learn of its admission after 20 s, and count as dead |
| Back off after a timeout | Not built. The seeds would stay saturated, and `init` would still fail at random |

## Test

`FormationTest.waitingNodeConnectsToEachSeedOnce`. The run on 1,000 nodes used three seeds.

## Cost

A seed holds a connection to each waiting node. One new field in `SeedResponse`.
