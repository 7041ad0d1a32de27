# The map of a restored founder replaces that of the cluster

A lead of an earlier review. A developer, a model, reproduced it in the simulator, and not on real processes.

Status: fixed

**How it showed.** A node is restored to its one-node time and elects itself while it is cut off. It changes its map 40 times,
reboots, and meets its peers. Afterwards not every node's map listed the three nodes. After one change, it rejoined with its own map.

**Cause.** Only a founder that was leading refused unknown members. After a reboot it admitted them, and nodes compare maps by
version alone.

**Fix.** At a start on a new mount without a witness directory, an only node stores the version of its map. If the map changes
after that and still has one node, the node refuses unknown members, and exits if one of them holds replicas, like a founder that leads.

**Test.** Both cases of `RestoredFounderTest.founderThatChangedItsMapAndRebootsStopsUntilItsDirectoryIsEmptied` failed before.

**Cost.** One field in `membership`. A snapshot of an only node that had rebooted and then changed its map, such as its
settings, is not refilled after the cluster has grown. The operator must empty the directory.

**Not examined.** An isolated founder that admits a new node gives it an ID that the cluster has assigned too.
