# A long-running command stayed on a frozen node

Found by an independent tester, a model, at d1846202 (a new find). Promise: FEED-5.

Status: fixed

## How it showed

`changes --follow` with two URLs waited for the first one before every page.

## Cause

`ApiClient` ordered its URLs by a health check only once.

## Fix

A request without an answer makes it check again.

## Test

`ApiClientTest.nodeThatBeginsToHangGetsNoFurtherRequest`.

## Cost

None.
