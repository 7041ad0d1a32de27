# Two failed reads of a state file let a restored disk serve

Found by the tester of a fix, a model, on the code of 0.5.0. Promise: P1, P2.

Status: fixed

## How it showed

12 of 12 acknowledged sends were gone. 0.4.0 has it too.

## Cause

The node ran without a state file that it could not read.

## Fix

A failed read of an existing state file ends the start.

## Test

`StateFileEvidenceTest.unreadableStateFileEndsTheStart`.

## Cost

A bad sector in that file needs an operator, who deletes it.
