# A long poll over HTTPS outlives its caller

Found by an independent tester, a model, at b5529c9.

Status: fixed

## Promise

HTTP-9: a long poll ends with its caller (CHANGELOG.md, Fixed).

## How it showed

A node with credentials is paused for a second. Meanwhile 200 callers finish their handshakes, send
`GET /v1/runs/order?waitMs=300000` and close their connections.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/https-long-poll-outlives-caller.py
```

| Case | Long polls open 15 s later |
|---|---|
| Closed during the pause, two runs | 200 and 200 |
| Closed after the pause (`CONTROL=1`) | 0 |
| Closed during the pause at ce4916a | 0 |

Without any pause, 31 of 400 callers that closed right after their request left a connection open. Such a poll
holds one of the long-poll slots for its whole wait, and cannot be evicted.

## Cause

Since c642c94 a FIN only raises `ChannelInputShutdownEvent`. If it arrives before the connection has moved
from the handshake thread, `ConnectionHandover.userEventTriggered` drops the event, and `HttpConnection` never
learns that the input has ended.

## Fix

`ConnectionHandover` passes the end of the input on after the early input. `ConnectionHandoverTest` failed
without the fix, and the script exits with 0.
