# Padded frames, and workflow names that a node kept

Listed by a model from [library-audit.md](../library-audit.md), without a run.

Status: not a bug at d1846202

The audit was out of date. `ClientFrames` copies payloads out of their frame and drops unknown fields, and gossip forgets a workflow 30 s after
its last worker. `ClientSessionTest.admittedCommandDoesNotReferToItsFrame`, `ClientSessionTest.unknownFieldsAreNotRetained` and
`WorkerDiscoveryTest.nodesForgetAWorkflowAfterItsLastWorkerHasLeft` cover that.
