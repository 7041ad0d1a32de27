# Pipelined sends are accepted out of order close to the quota

Found by an independent tester, a model, at 6b4c81d0. Promise: CLIENT-2.

Status: fixed

## How it showed

One client calls `sendAsync` with 10, 100,000, 50,000 and 10 bytes. All fit into the quota of 220,000 bytes, and no process fails.
In 39 of 40 runs the mailbox had the order 1, 2, 4, 3, and the client reported no failure. With a quota of 1 GB (`CONTROL=1`),
0 of 20 had. The second release has the bug too (20 of 20).

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/quota-reorders-sends.py
```

## Cause

`SendGroup` lets each following send reserve the size of the largest one before it. That reservation refuses the third send,
although it fits, but not the smaller fourth. `SendSequencer` then repeats the third as the first of a request, where it is accepted.

## Fix

Each send reserves the sum of the preceding sizes, so one that the quota refuses has no accepted successor.

## Test

`SendGroupTest.quotaAcceptsNoSendBehindOneThatItRefused` failed without the fix.

## Cost

Within 256 KiB of the quota, more pipelined sends need a second request.
