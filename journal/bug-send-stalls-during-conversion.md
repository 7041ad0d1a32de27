# A send took 10.5 s during the conversion of runs from 0.1.0

Found by a developer, a model, in [one upgrade under load](store-review.md#rollback-and-upgrade). Promise: BRIEF-3.
Status: open

**How it showed.** Three nodes, the workers and the load shared 8 cores. A storm of 30,000 timeouts met the conversion
of long runs, and a send to a hot run took 10.5 s with its retries. No answer was wrong.

**Cause.** Unknown. The run preceded [the pacing of long purges](bug-core-08-mass-purge.md), which
also paces the conversion. It was not repeated.

**Test.** None. The delay depends on the speed of the machine, and has not been reproduced in simulated time.
