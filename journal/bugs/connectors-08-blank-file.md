# A blank file revoked every token and webhook

Found by an independent tester, a model, at d1846202 (connectors/08). Promise: SEC-8.

Status: fixed

## How it showed

A `tokens.conf` with one line feed gave every token 401.

## Cause

`Reloadable` took only 0 bytes for empty.

## Fix

A file with only white space, control characters or a byte order mark keeps the previous content in effect.

## Test

`ReloadableTest.anInvalidEmptyOrMissingFileKeepsTheLastValue`.

## Cost

None.
