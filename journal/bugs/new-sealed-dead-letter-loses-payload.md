# A dead letter that was read under 0.1.0 is re-sent empty, and loses its payload

Found by an independent tester, a model, at d1b54075.

Status: fixed

## Promise

DEAD-5 and END-11: a dead letter keeps its payload until it is acknowledged or re-sent. DEAD-6: a re-send moves the event.

## How it showed

Under 0.1.0, a run reads 60 scans and a payment, and sleeps. After the upgrade it is terminated, so the payment is an
`unfinished` dead letter, whose payload can be read. No fault is involved.

```sh
MAILRUN_HOME=$PWD MAILRUN_OLD_HOME=../mailrun-0.1.0 BASE_PORT=21000 \
  journal/reproductions/sealed-dead-letter-loses-payload.py
```

| Operation | Read before the upgrade (2 of 2 runs) | Read after it (`CONTROL=1`) |
|---|---|---|
| Re-send with `force` | 202, and the target's event has 0 bytes | 202, with the payload |
| Read of an unacknowledged letter after the history retention | 410 `payload_expired` | The payload |

## Cause

It comes from the fix of [upgrade/12](upgrade-12-last-read-no-dead-letter.md). Version 1 records no last read, so when
`FormatSweep` seals the run, `Mailbox.sealPayload` leaves that payload to a history block. `Version1Reads.recordRead` later
makes the event part of the last read, but does not copy its payload out of the block.

- `Resends.buildCommand` calls `PayloadStore.load`, which returns no bytes for a payload in a block.
- The purge of the history deletes the block.

An upgrade by way of the second release gave the same result (1 run). From reading, not run: after `continueAsNew` the payload is lost at once.

## Fix

`recordRead` copies the payloads of the recovered read out of their blocks, so they are stored like those of any last read.

## Test

`Version1RunTest.deadLetterKeepsAPayloadThatWasSealedAfterTheUpgrade` failed without the fix, also with `continueAsNew`.
The tester's script exits with 0.

## Cost

The command that ends such a run decodes the blocks of that read once more.
