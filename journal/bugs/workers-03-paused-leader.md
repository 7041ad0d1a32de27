# A leader that was paused for over 5 s took tasks from healthy workers

Found by an independent tester, a model, at ea95f00. Promise: STEP-3, STEP-8.

Status: fixed

## How it showed

A pause of 7 s of the only node, or of a majority, repeated up to 20 of 30 steps.

## Cause

Workers close a connection that is silent for 5 s. The resumed leader still had its term, so it had no reclaim
window, and read each close as a death.

## Fix

That of [a reset](workers-10-connection-reset.md). After a pause all workers reconnect together, so the
period lasts until 2 s after its end.

## Test

28 of 45 seeds of the new `step-connectivity` scenario, which has this fault and two others, fail without the
fixes. 200 of 200 pass with them. The tester's script exits with 0.

## Cost

A worker that died during the pause loses its tasks up to 2 s after it.
