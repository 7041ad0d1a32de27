# Gossip about many workflows stopped every node

Found by an independent tester, a model, at d1846202. Promise: LIMIT-5.

Status: fixed

**How it showed.** Two builds with 4,000 workflows and names of 500 bytes made all nodes exit: a frame had 20 MB.

**Cause.** One message held all sightings, each with both names, and an oversized frame is fatal.

**Fix.** `SightingCodec` ends a message at 1 MiB, names each workflow and build once in it, and interns the names on the heap. The
messenger logs and drops any message that may not fit into a frame.

**Tests.** `WorkerDiscoveryTest.gossipAboutThousandsOfLongNamesArrivesInSmallMessages`, `ConnectionMessengerTest.messageThatExceedsAFrameIsDroppedAlone`.

**Cost.** Three new protobuf fields, which are sent only from state machine version 5. Before that, messages are divided but repeat the names.
