# Credentials and TLS

## Problem

Three ports need TLS, nodes must authenticate each other, and one command must create everything for
a cluster of up to 1,000 nodes whose addresses are not known in advance.

## Certificates and tokens

| Option | Assessment |
|---|---|
| A certificate for each node | One node can be revoked, but every new node needs the CA key, and a compromised member can already rewrite its partitions |
| A shared secret, with unverified TLS | Needs a protocol of our own to bind the secret to the channel |
| **One certificate from a private CA, verified under the fixed name `mailrun`** | Chosen. Adding a node is copying a directory. A leak means replacing everything |

Tokens have 256 random bits and are stored as SHA-256 hashes. A slow password hash would add nothing
for such tokens, and the hash is computed for every HTTP request.

The first design for signed webhooks added a signature check to the ordinary send route. A signature
covers only the body, so a captured payment could have been posted to any run's URL. Signed webhooks
therefore have their own route, which takes the run ID from the body.

## The TLS implementation

The first version (62a7535) used the JDK's TLS. In a fault test, a node that had been paused for 7 s
could not complete a handshake within 1 s for the next 100 s. The suspected cause is a
backlog of handshakes: they run on the node's loop, and every client that times out reconnects. A
second pause did not repeat the stall, but [a later experiment](http-server.md#the-stall-after-a-pause)
did.

The replacement is BoringSSL through netty-tcnative, which Netty selects when it is on the class
path. Measured on one node with 2 cores of a shared AMD EPYC machine under other load, three runs
each, the three variants running at the same time on different cores:

- **Backlog:** pause a freshly started node, open 900 connections that each send a ClientHello,
  resume it, and time one `curl` of `/health/live`.
- **Loop CPU:** `wrk -t1 -c128` posts a 1,500-byte duplicate send for 8, 12 and 6 s. The figure is
  the CPU time of the loop thread per request, including the log and the state machine.

| Variant | Backlog, s | Loop CPU in the first 8 s, µs | In the last 6 s, µs |
|---|---|---|---|
| Plain, no tokens | | 108, 75, 67 | 42, 39, 41 |
| JDK | 13.2, 8.7, 8.3 | 170, 143, 156 | 75, 70, 69 |
| BoringSSL | 1.4, 1.1, 0.4 | 125, 96, 92 | 60, 54, 55 |

TLS with tokens thus costs about 15 µs per HTTP request, half of what it did, and that is what
`--insecure-plaintext` saves. The price is 6 MB of native libraries in the server; the SDK does not
depend on them. Moving the JDK's handshakes to another thread was not built: on one or two cores it
moves the 10 ms per handshake without removing them.

A first attempt to measure TLS with `mailrun bench` on three nodes failed. The cores were shared, and
runs of the same plain configuration gave a median latency of 14 ms and of 2.7 s.
A second attempt on reserved cores gave [this table](figures-from-the-manual.md#the-cost-of-tls). `http-server.md` covers the
limit on handshakes.

## Input that exhausted the heap

`InvalidInputTest` runs a node with a heap of 256 MiB. The guess was that limits on bytes were
enough. Two inputs stopped the node, neither of which needed a token:

- A 16 MiB frame of 8 million empty requests, each of which became an object. `FieldLimit` now counts
  the fields of a frame above 800 kB before it is parsed; smaller frames skip the check.
- Incomplete frames on the client and peer ports together, with 128 MiB allowed for each. The limit
  is now an eighth of the heap.
