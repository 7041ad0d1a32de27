# A raised rate limit does not apply to a backlog if the step also has a concurrency limit

Found by an independent tester, a model, at d1846202 (trial/06). Promise: the latest request's value applies (guide/limits.md).

Status: fixed

## How it showed

600 runs waited under a rate of 2 and a concurrency limit. After a deploy with a rate of 50, steps still started twice a second.

## Cause

A new request stated only the value of its first limit. Its rate reached the limit's leader once the run held its concurrency permit, behind the whole backlog.

## Fix

A new request also opens the queue of its rate limit, which reports the value even if no run of that partition asks for a permit. Remembering the rate in the concurrency queue until a run passes was rejected: a partition with only new runs passes none before the backlog has ended.

## Test

`LimitProgressTest.raisedRateAppliesToABacklogWithAConcurrencyLimit`.

## Cost

At most one more query for a step with both limits, beside the others and not before them.
