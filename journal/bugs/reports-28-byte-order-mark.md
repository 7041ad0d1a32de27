# `send-batch` refused the first line of a file with a byte order mark

Found by an independent tester, a model, at d1846202 (reports/28). Promise: HTTP-14.

Status: fixed

## How it showed

The other lines were sent, so after the repair the first event came last.

## Cause

`EventLineReader` parsed the mark as JSON.

## Fix

The mark is removed at the start of each line, which covers concatenated files. The cursor file of `changes` had the same mistake.

## Test

`SendBatchCommandTest`, whose file now has a mark and CRLF.

## Cost

None.
