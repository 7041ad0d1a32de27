# A sender that half-closes its HTTPS connection gets no answer

Found by an independent tester, a model, at b5529c9.

Status: open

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

Not traced. The likely cause is Netty's OpenSSL engine, which closes both directions when it reads
`close_notify`, so that the later response cannot be written. The test of the fix uses plain text.

## Why it is open

No fix was tried. The JDK's engine can keep its output open, but the HTTP port uses OpenSSL so that a surge of
handshakes does not delay sends. The sender sees an unknown outcome, and its retry is a duplicate.
`SecuredClusterTest.senderThatHalfClosesWithCloseNotifyGetsItsAnswer` is expected to fail.
