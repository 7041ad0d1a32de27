# `recover` deleted the only survivor if it had missed a split

Found by an independent tester, a model, on ea95f00.

**Symptom.** A follower was down during a split, and the other two replicas were lost. `recover` created both
halves empty, and the follower destroyed the last copy: 31 of 60 runs.

**Cause.** A replica with more slots than its partition counted as unusable, and nobody asked for the child's slots in a parent.

**Fix.** Such a replica is forced like any other, after it has stored the map. A leader whose slots exceed the map's
serves nothing, so that state needs no record of its own. It splits off each finished child as a *dormant* replica: no
members, and the oldest possible log. That one cannot lead or outrank a real replica, and the child's own `recover` finds it.
A child is not recreated while one of its nodes holds the slots in a parent.

Not built: recovering all halves with one command. It would ban the nodes of partitions that the operator has not named.

**Cost.** A field in the split entry, the inspection and the force request. Survivors must be upgraded first.

**Test.** `MissedSplitTest`, all 8 cases of which failed before, and the scenario `missed-split`. The tester's script: exit status 0, with 60 of 60 runs.
