# A connector of ConnectorTest found its port taken

Found by CI, on a shared machine.

**How it showed.** `deadLettersEachMalformedOrRefusedRecordWithItsReason` timed out waiting for a commit, which looked like a hang of the forwarder.
The connector's log showed that it had ended at its start: "Cannot listen on 127.0.0.1:30243: Address already in use".

**Cause.** The test probed a free port for `--metrics-address`, and the connector bound it only after its JVM had started. Something else took the port in between.

**Fix.** The connector logs the port of its status server. The test passes port 0 and reads that line. No limit or assertion has changed.
The broker and the nodes still use probed ports, because they need the same ones after a restart.

**Test.** Each test of `ConnectorTest` that reads metrics depends on the line. None reproduces the collision.

**Cost.** One line in the log.
