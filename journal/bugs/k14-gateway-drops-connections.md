# A gateway dropped connections on a cold cluster

Found by a developer, a model, with `mailrun bench`. Promise: GATE-1. Status: three causes are fixed; the original run
was not repeated

**How it showed.** 979 attempts had an unknown outcome, although the gateway sent only 2xx answers. Their retries
succeeded.

**Cause.** [Similar loads](../gateway.md#unknown-outcomes) had three: the oldest of over 2,048 waiting handshakes was
closed, newer handshakes starved the last message of older ones, and a handshake could begin just before its timeout.

**Fix.** Since e02860d, the limit is `http-max-connections`, begun handshakes go first, and none begins after 8 s.

**Test.** `HandshakeLimiterTest.completesABegunHandshakeBeforeNewerOnes` and
`doesNotBeginAHandshakeThatIsAboutToTimeOut`.
