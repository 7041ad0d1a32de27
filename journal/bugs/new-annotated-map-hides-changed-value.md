# An annotation that omits a map's entry hides a change of the other entries

Found by an independent tester, a model, at 925af896. By the code it is a regression of 464b1635. 8bf1b795 parks the sender. ea95f00 changes the value too.

Status: fixed, and [new runs refuse such maps](../value-shapes.md)

## Promise

VALUE-1. By docs/values.md, a run parks if it sends an object that would decode as its own class with other fields.

## How it showed

In `reproductions/annotated-map-hides-changed-value.py`, a child's input has a
`@JsonIgnoreProperties("draft") Map<String, Pickup>`, and a pickup's time has the pattern `hh:mm`. The parent sends 15:30, and the child gets 03:30 (2 of 2).

## Control

Without the annotation (`CONTROL=1`), or with 8bf1b795, the parent parks, and its failure names `pickups[depot].time`.

## Cause

`PropertyMapping.of` marks such a map as `isConverted`, so `ValueComparison` compares only its JSON.

## Fix

The map is no longer marked. `compareMaps` already checks each value by itself if the copy has other string keys.

## Test

`OmittedFieldTest.changeBesideAnOmittedEntryIsFound` failed without the fix. The script exits with 0.

## What remains

Another tester, a model, found that a map with enum keys parks its sender if the annotation omits an entry. So does one with string keys if only
the omitted entry would change. ea95f00 sends both. Skipping the omitted keys in `compareMaps` was not tried.
`OmittedFieldTest.mapThatOmitsAnEnumKeyIsSent` is expected to fail.
