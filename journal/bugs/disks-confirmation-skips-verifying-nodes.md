# `cluster confirm-disks` skipped the disks that were still verifying

**Found by:** a model, by reading.

**How it showed:** A command in the first seconds after the nodes' start succeeded. The disks then became `unconfirmed`, and their partitions waited.

**Cause:** `DiskVerifier.confirmRemount` acted only on the state `unconfirmed`.

**Fix:** A disk that is verifying keeps the confirmation until its timeout has passed. Confirming it at once was rejected, because a client's later mark can still contradict it in that time.

**Test:** `DiskMarkTest.commandAlsoConfirmsTheDisksThatAreStillVerifying`.

**Cost:** None.
