# Nodes that were named as lost went on acknowledging

Found by an independent tester, a model, on ea95f00.

Status: fixed while anything reaches the nodes. Otherwise it is an assumption that nodes which are named as lost are stopped.

**Symptom.** Two nodes were cut off from the third, but not from the operator. `recover --lost` succeeded, and both sides
acknowledged sends with equal sequences. A partition's `recover` did the same to nodes that nobody named.

**Cause.** Silence toward the coordinator counted as proof of loss, and only a refused peer connection delivered a ban.

**Fix.** Before either kind of recovery, every other node dials the lost ones, and asks its clients, workers and gateways to
do so. The CLI asks their HTTP ports. One answer refuses the command. Afterwards, nodes have all their clients deliver the bans to the
client ports, as an HMAC under the node token. A client never adopts a map that lacks a ban that it knows.

**What remains has no fix.** To the survivors, nodes that nothing reaches equal destroyed ones, and to those nodes the cut equals the
death of a minority, in which they must serve. `LostMajorityTest.nodesThatARecoveryCannotReach…` shows that they do, and stop once their ban arrives.

**Cost.** The CLI makes a dry run first, 5 s or more. While the map lists a banned node, each client connection dials it every 2 s. Clients
of earlier releases neither probe nor deliver.

**Test.** `LostMajorityTest.refusesWhileAnySurvivorReaches…`, `OperatorCommandsTest.recoveryIsRefusedIf…`, and the scenario
`cut-off-nodes`. The tester's script: exit status 0; the command was refused.
