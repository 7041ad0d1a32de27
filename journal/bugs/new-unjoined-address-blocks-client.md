# A client stays on the address of a node that has not joined

Found by an independent tester, a model, at b5529c9.

Status: fixed

## Promise

CLIENT-1 and CLIENT-10: a client "tries every address of a host name" (CHANGELOG.md, Fixed).

## How it showed

A name resolves to a new node that has not joined, followed by the three nodes of a healthy cluster. A new
client has that name as its only address.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/unjoined-address-blocks-client.py
```

| First address | The client's send |
|---|---|
| A node that has not joined, three runs | `UNAVAILABLE` after 15 s: "The node has not joined a cluster" |
| No process (`CONTROL=1`) | Accepted |

A paused node is skipped after 1.6 s. From reading, a gateway or worker with such a name is stuck in the same
way, and so is a client whose first address belongs to another cluster or has too many connections.

## Cause

`NettyNetwork.selectAddress` moves to the next address only if the connection fails before the preamble. This
node sends the preamble and then rejects the hello, so every attempt goes to the same address.

## Fix

A `NodeConnection` that closes before a node has accepted its hello calls `Connection.avoidAddress`.
`NettyNetworkTest.leavesTheAddressOfANodeThatRejectsTheHello` failed without the fix, and the script exits
with 0.
