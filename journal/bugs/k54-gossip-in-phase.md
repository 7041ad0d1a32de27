# A leader without workers noticed it 4 s late

Found by the simulator before 0.4.0 (`no-worker-path`, seed 42006712). Promise: P7.

Status: fixed

## How it showed

A timeout was 5,738 ms late. The leader's gossip round ran 1 ms after that of its only source.

## Cause

Jitter gave every other round two sightings and the others none. Each empty round lowered the count
of missed rounds again.

## Fix

An empty round directly after a sighting leaves the count unchanged. The option of counting each
sighting for two rounds was rejected: when the last worker dies, the gossip that is still in flight
would then reach the threshold sooner, and healthy nodes would give their leaderships away.

## Test

`WorkerDiscoveryTest.nodeIsUnreachableIfJitterPutsItsPeersGossipIntoEveryOtherRound`. The seed
stopped failing when an unrelated change shifted its timing, so it proves nothing.

## Cost

The verdict ends one round, 500 ms, later. In the worst phase it takes five rounds instead of three.
