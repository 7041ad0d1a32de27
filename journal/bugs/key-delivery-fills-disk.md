# One send to a key with many subscribers filled the disks

Found by an independent tester, a model, at 2c9687ad0.

**How it showed.** An event of 1 MiB for 1,500 subscribers took three nodes from 1,113 MiB free to none, and two stopped.

**Cause.** Neither the deliveries, nor the key's dead letter for each refusal, were subject to `min-free-disk`.

**Fix.** A key starts no delivery to subscribers while its own partition lacks space, and marks those that it makes, so that a
subscriber's partition refuses them as `disk_full`. The events stay in the key's queue. A holder still gets its buffered events: that is one
copy, and its wait would otherwise time out although the event was accepted. Dead letters that share a payload would need
reference counts in the store, and would not help with the deliveries.

**Cost.** Subscribers get their events later while a disk is nearly full. `DeliverKeyEvents.is_fan_out` is new in version 5, so during
an upgrade only the key's partition checks its space.

**Tests.** `KeyServiceTest`, `ClientSessionTest.nearlyFullDiskRefusesTheDeliveriesOfAKeyOnlyForSubscribers`.
