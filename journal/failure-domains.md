# Hosts as failure domains

## Problem

The manual recommends several nodes on a large machine, but placement knew only `--zone`. Nine nodes of 0.3.0 on three
addresses gave 13 of the 37 groups all their replicas on one host, and the other 24 a majority. Nothing warned.

## What identifies a machine

| Option | Assessment |
|---|---|
| The advertised host | Nodes of 0.3.0 have it, and `127.0.0.x` can model machines. It misses containers, which have an address each, and aliases. |
| The resolved address | Debian maps each machine's own name to `127.0.1.1`, and a pod's name may not resolve at its start. The controller would need lookups. |
| `/etc/machine-id` | Images of virtual machines and containers copy it, and a container does not see its host's. |
| The kernel's boot ID | Containers share it, and it is unique. It changes at a reboot, and would make `127.0.0.x` one host. |
| **The address and the boot ID, with `--host-id` above both** | Chosen. |

Each address takes one boot ID, a live node's if possible, and addresses with equal IDs are one host. A node that has been down since
a reboot therefore stays on its host. A transitive union was not used: one dead node with a reused address could join two machines.
If all nodes report one boot ID, it says nothing, and the addresses are the hosts.

**My first rule for that was wrong.** It asked whether the cluster had one machine, and counted each address without a boot ID as another.
Halfway through a real upgrade on one machine, the status merged the two upgraded addresses. Only reported boot IDs count now.

The address remains as a level below the host. It costs nothing, and keeps replicas apart while the host is misjudged, as when
only some nodes have `--host-id`. A virtual machine or a sandbox with its own kernel cannot be told from hardware; that needs the option.

## One rule for all levels

A node has a path of domains: zone, host, address. `SpreadRule` rates a replica by its excess in each, the outer level first.
The cost is convex and the domains nest, so single improving moves reach the most even spread, and end. Balancing
may not raise it. Initial placement, repair, balancing and the controller group all use it. A [region](regions.md) is one more level with its limit.

Zones keep their limit of a minority, which lets unequal zones balance. Hosts have a limit of one, so five replicas on four hosts are 2+1+1+1.

Fixes used to stop at a destination with twice the mean load. On hosts of 1, 2 and 6 nodes the single node needs three times the mean, so
that cap no longer applies to a move that separates two replicas on a host. Losing data is worse than one busy node, and the
leaderships stay even.

## Intermediate steps

| Step | Finding | Change |
|---|---|---|
| Move | The joint configuration survives the loss of the host of both nodes. | None |
| Split | Both halves keep the replicas. | None |
| Drain | While the other node of the host restarted, the replica went to a host that already had one. | It waits for that node, up to the repair delay. |
| Repair of a host | Three dead nodes were a mass failure, which waits 20 minutes. | One host among several is not. |
| Three controllers become five | Four voters on three hosts depend on one host, and stayed so for a whole move. | Two learners catch up first. Four voters remain for one step of the reconciler. |
| Five become three | The last members left, one move each. | Those that share a host leave, in one move. |

With only two hosts, balancing can move a group's majority from one to the other, and the joint configuration then needs both.
Either host is critical in such a cluster anyway. The alternative leaves one host twice the load for good.

## Results

Real processes, without load, upgraded one by one from 0.3.0. Rebalancing begins when a node of 0.4.0 leads the controller group.

| Nodes per host | Groups with 1, 2 and 3 replicas on one host, before | After | Restart of the last node until settled | Replicas per node |
|---|---|---|---|---|
| 3, 3, 3 | 0, 24, 13 | 37, 0, 0 | 36 s | 12 |
| 1, 2, 6 | 4, 17, 16 | 37, 0, 0 | 53 s | 36; 18; 6 |

Each ran once, and a restart without moves took about 14 s. After a `kill -9` of one host, all 200 runs were readable, its replicas were rebuilt, and the
status named the remaining critical hosts. The planner's model needs 52 and 53 moves for these two, where 50 and 49 are the minimum.
Suspending balancing while fixes wait saved at most 2 of 189 moves and took more rounds, so it was dropped.

With the host rule disabled, 37 of 40 seeds of `host-loss` fail. My property test of rebalancing was too weak at first: it hid the hosts with
`--host-id`, and the address level spread the replicas anyway. A count of zero moves showed that.
