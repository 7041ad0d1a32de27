# Values from an unknown sender

## Problem

The SDK of 0.3.0 ignores Jackson 3's annotations and writes Kotlin classes by their fields. A worker of 0.4.0 chose its rules by the
position in the history, which says who read a value first, but not who wrote it. A converter from euros to cents turned an unread
event of 1200 into 120000, and a Kotlin `Duration` became a decoding error. Inputs, `continueAsNew` inputs and children's results had the same gap.

## Where the fact is kept

| Option | Result |
|---|---|
| Use the release that began the run | Wrong: clients of both releases send to old and new runs |
| Mark what 0.4.0 writes | Not built. A lost mark would be safe, but every event pays 3 bytes, also over HTTP |
| A parameter of the content type | Not built. It needs no change in nodes, but users and the SDK of 0.3.0 see it, and HTTP callers do not send it |
| Compare the event's time with the switch to version 4 | Not built. The time would have to survive rewinds, splits and restores |
| Mark what an earlier SDK may have written, and count a run's events from before version 4 | Chosen |

`Payload.codec_unknown` is set by the leader for a connection whose hello lacks `protocol_version`. A relay passes that field on. The engine sets the mark on
what a handler writes while its generation's codec is below 4. `RunRecord.unmarked_event_count` is written with the first event or input at version 4; while it is absent,
everything in the record is older. So no row is converted, and a backup of version 3 needs nothing. By the wire format, the count costs a run record 3 bytes, and an ordinary event none.

Version 3 accepts the mark and stores nothing, as a replica of 0.3.0 does. Removing it in the leader would need the version at which the command is applied.
A partition at version 3 can deliver to one at version 4, so the outbox service marks all its deliveries. The engine does not, because its version 3 output is compared with 0.3.0.
A child's result is marked on its envelope, because the bytes inside are compared with those of a duplicate.

My first plan had a second mark, "written by 0.3.0", which would have decoded without an assumption. It fails on gateways: the hello of a 0.3.0 gateway is that of an SDK,
and its JSON comes from an HTTP caller. One mark remains, and it means "unknown".

## What the worker does

`UnknownSenderDecoder` decodes a marked value by both rules, unless its type is a scalar or a plain record of scalars.

- Handing over the object that the rules of 0.3.0 give would bring back their second instance of a Kotlin `object`. The value is therefore encoded and decoded again by the
  present rules, and objects count as equal if 0.3.0 writes them alike.
- One failed decoding does not prove the other right. The rules of 0.3.0 drop an unknown `order_id`, so they count only if they reproduce the payload's bytes. They also fail for a field
  that has been added with a Kotlin default, so the present rules count only if the value would survive a transfer from 0.3.0.
- A step that decodes the event cannot park the run, so a marked event is checked with its key's type when it is received.

The opposite direction, and what a client reads from a history, are in [Values for earlier readers](values-for-earlier-readers.md).
