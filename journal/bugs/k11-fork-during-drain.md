# A fork of copies from a drain never answered

Found by the simulator at ea95f00, in `fork` seeds 23663 and 93755. Promise: FORK-1. Status: fixed

**How it showed.** The directories were copied while a node was drained, and the fork never answered.

**Cause.** Each copy campaigned on its own configuration. A node whose copy followed its removal had the longest log and
no state, and refused its vote.

**Fix.** Since e02860d, `ForkElections` compares the copies before any replica campaigns; see
[identity.md](../identity.md), and [the other faults of forks](forks-and-copies.md).

**Cost.** A fork resumes only once every node that was alive is up.

**Test.** The scenario `fork-across-moves`. Both seeds pass at d1b54075.
