# Forming a cluster, and a node's identity

## Problem

A new Raft group needs replicas that vote with an empty log. An emptied replica of an existing group
must not. Both are a process on an empty directory with the same flags, so something outside the
directory has to tell them apart. Two mistakes lose acknowledged data:

- Emptied nodes form a second cluster on the same addresses.
- An emptied founder creates its founding replicas again. With a lagging replica it is then a
  majority that has never seen the last commits.

Formation must also work for one node, and for 850 that all name the same three seeds.

## Options

| Option | Why not |
|---|---|
| A static member list in each node's flags | An emptied node reads the same flags and bootstraps again. 850 nodes need 850 addresses each. |
| Form automatically once N nodes have met | N emptied nodes form a second cluster without anyone asking. |
| Explicit init on one node, and all others join and get replicas by moves | Safe, and needs only one bootstrap. But 850 nodes would take about 3,400 splits and 10,000 moves to reach a usable layout. The planner needs 156 rounds just to go from 6 nodes to 120. |
| **Explicit init that places all waiting nodes at once** | Chosen. |

Only the chosen option was built.

## Design

1. An empty node writes a random **disk token** and polls the seeds. The interval grows with the
   number of waiting nodes, so that all of them together open about 500 connections a second.
2. `init` asks every seed for its waiting nodes. If one seed is silent or is a member, it fails.
3. The **founding record** is the first map plus each node's token. It goes to the seed with the
   lowest name, which stores only the first record it gets. That one write is the commit point, and
   decides between concurrent `init` requests.
4. Every member hands the record to each node that it admits. A node creates fresh voters only if
   the record names its own token, and stops doing so once those replicas are durable.

An emptied directory has a new token. So has a restored copy, which the storage layer recognizes by
its file identities. Such a node gets its old ID from any member, without the controller, and its
replicas are refilled by their leaders.

If every seed is emptied while other members live, the members keep connecting to the seeds'
addresses. The hello names the node that it expects and the sender's address, so the emptied seed
asks that member for its ID, and refuses `init` meanwhile.

## What was wrong at first

- **The token was going to live in memory.** A power loss of all nodes just after the commit point
  would then leave groups whose founders all look emptied, and which can never elect a leader. The
  token is on disk, and `FormationTest` cuts the power of all nodes at 30 points in the first 420 ms.
- **The bootstrap was to end when every local group had a leader.** One group whose peers never
  start would keep the permission alive while the other groups accept data. It now ends when the
  local replicas are durable.
- **A name alone was to restore an ID.** A second process started under a live node's name would
  share its ID, and vote twice. The ID is restored only if the peer address matches as well, since
  two processes cannot hold one address. The same name at another address is admitted only after the
  old node is marked dead, with a new ID, and the old node is removed.
- **The stored map was the only source of addresses.** After all nodes restarted at new addresses, no
  controller could form to record them. A node that has moved now exchanges addresses with the seeds
  until the map has its own.
- **An application had no age.** One that arrived after its node had joined and been removed added a
  member that never answers. A list of removed disk tokens would grow without bound, and an empty node
  has no cluster time for an expiry. IDs only grow, so an application now carries the last ID that its
  sender has seen, and is ignored if a later ID is missing from the map (`61a86ed`). A node that is still
  waiting needs one more poll.

## Remaining gap

If the seeds are emptied, and no surviving member can reach them, `init` succeeds. The two clusters
have different IDs and refuse each other's connections, so neither corrupts the other.

## Connections between members

- When two nodes connect to each other at once, the connection of the lower ID wins. Nothing is sent
  before the hello is answered, so the losing connection takes no message with it.
- A host that loses power sends no reset, and TCP retransmits for minutes. Each side therefore
  answers any frame within 400 ms, and 2 s of silence after a frame replaces the connection. These
  timeouts count timer ticks: with elapsed time, a node that was itself paused would close every
  connection on waking.
