# Large uploads close the connections of small webhooks

Found by an independent tester, a model, at b5529c9.

Status: fixed

## Promise

LIMIT-10: a quarter of `http-max-buffered` is kept for bodies up to 16 KiB (docs/configuration.md, HTTP).

## How it showed

120 senders upload 1 MB each in 2 s, repeatedly. Signed webhooks of 4 KB arrive in two parts, 50 ms apart.
At most 48 of the 64 MiB are in use, so the reserved quarter is free.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/large-uploads-evict-webhooks.py
```

| Case | Webhooks closed without an answer | Sends of the same size and timing |
|---|---|---|
| 120 uploaders, two runs | 40 and 43 of 100 | All accepted |
| 30 uploaders (`CONTROL=1`) | 0 | All accepted |
| 120 uploaders at ce4916a | 0 | All accepted |

A webhook is not stored until its sender retries, so a payment can lose to its timeout.

## Cause

Since c642c94, `BufferBudget.tryReserve` evicts connections without a token while the total exceeds the
caller's limit. For a large body that limit is three quarters. So each large reservation that fails first
evicts every webhook whose body is incomplete, however small and recent, although that cannot free enough.

## Fix

`BufferBudget` knows how much each connection without a token holds. It evicts holders of over 16 KiB first,
and for a large body leaves smaller ones alone while they fit the reserved quarter.
`HttpConnectionTest.refusedLargeBodyEvictsNoSmallWebhook` failed without the fix, and the script exits with 0.
