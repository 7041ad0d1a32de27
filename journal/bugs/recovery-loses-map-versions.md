# A map that `recover 0` lost outranks the recovered one

A lead of an earlier review. A developer, a model, reproduced it in the simulator, and not on real processes.

Status: fixed for a recovery that bans a node

**How it showed.** Nodes 1 and 2 admit node 4 and change the map while node 3 is down. All three fail, and node 3 recovers without knowing of node 4.
Its map had a lower version than the lost one, so a client with the lost map would not adopt it. Node 4 kept running when it returned.
When node 3 then rebooted, the two replicated, and node 4 exited with a `DivergenceException`.

**Cause.** A recovery bans only the nodes of its map, and maps are ordered by version alone.

**Fix.** A map that adds a ban raises the version by 1,000,000. A hello states the bans of the sender's map. A sender whose ID the
receiver's map has not assigned, and that lacks one of its bans, is fenced.

**The reuse of the ID** remains. The next node to join is node 4, and the dial back fences the earlier one, as it does any copy.

**Test.** All three methods of `LostMapChangesTest` failed without the fix.

**Cost.** One field in the hello. Map versions have gaps.

**Not examined.** A recovery without `--lost` bans nothing, so neither rule applies. A node of an earlier release states no bans.
