# Small runs starved one with a large history on an idle worker

Found by an independent tester, a model, at feafd355d. A regression of 180d70ee7.

Status: fixed

**How it showed.** A run with 60 MB of history stopped at 50 MB while one run of 100 KB started each second.

**Cause.** Only the earliest large handler could exceed its share, and "large" begins at 16 KiB. The refused task came back behind newer ones.

**Fix.** The exemption goes to the earliest handler that does not fit, which keeps it until it fits or ends. There is still only one. Choosing it anew
at each check was rejected: an earlier handler could take it from one that is in a step, and both would then hold any amount.

**Cost.** One run above the share that is in a long step still blocks other such runs on its worker.

**Test.** `ThreadedWorkerTest.handlerAboveTheMemoryBudgetExecutesBesideAnEarlierOneThatFits`.
