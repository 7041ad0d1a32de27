# A sender that half-closes its HTTPS connection gets no answer

Found by an independent tester, a model, at b5529c9.

Status: fixed

## Promise

HTTP-1, and "A sender that half-closes its connection gets its answer" (CHANGELOG.md, Fixed).

## How it showed

A sender writes one request over TLS 1.3, closes its output with `close_notify` and a FIN, and reads. That is
the half-close that TLS 1.3 defines (RFC 8446, section 6.1).

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/https-half-close-gets-no-answer.py
```

| Case | Stored | Answered |
|---|---|---|
| With `close_notify`, two runs | 20 of 20 | 0 |
| A FIN alone (`CONTROL=1`) | 20 of 20 | 20 |

The node answers with its own `close_notify`, also if the request follows the handshake by 100 ms. So the fix
of bug-clients-11-half-close.md does not cover a node with credentials.

## Cause

Netty's `ReferenceCountedOpenSslEngine.unwrap` closes both directions when it reads `close_notify`, so that the
later response cannot be written. The method is final.

## Fix

`CloseNotifyDelay` precedes the TLS handler. While an answer is pending it withholds the last byte of the input, so
that the last record stays incomplete. A long poll still ends with its caller. The JDK's engine can keep its output
open, but the HTTP port uses OpenSSL so that a surge of handshakes does not delay sends.

With that alone, the last of several pipelined requests sometimes got no answer. After a FIN, Netty 4.2.21 removes the
socket from its epoll set, and the next read request fails with `ENOENT` and closes the channel. `ReadFilter` drops such
requests, also without TLS.

## Cost

A read that is not exactly one record calls the TLS handler twice. The time was not measured.

## Test

`CloseNotifyDelayTest` and `SecuredClusterTest.senderThatHalfClosesWithCloseNotifyGetsItsAnswer` failed without the
fix. The script exits with 0, and so does https-long-poll-outlives-caller.py.
