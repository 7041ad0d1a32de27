# A worker could forget its evidence of a suspension of over a minute

A lead of an independent tester, a model, at bf3837bc. Promise: P7.

Status: fixed

## How it showed

Only in a unit test. Two runs on real processes, with nodes suspended for 65 s, kept the promise: the last
frame before the suspension must be a delayed one, and the node must speak first afterwards.

## Cause

`TimeWitness` gives up its bound once the nodes have been behind it for 60 s, because their time was then
corrected. Any delayed frame started that minute, and the silence of the suspension counted toward it. The
first frame of a lagging node then replaced the bound, so the lag could last for 15 minutes.

## Fix

Each interval between two frames counts for at most 1 s.

## Test

`TimeWitnessTest.boundSurvivesALongSuspensionThatFollowsADelayedFrame` failed without the fix.
