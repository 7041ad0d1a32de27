# A property with @JsonMerge never decodes

Found by an independent tester, a model, at c182902c. ea95f00 has it too.

Status: fixed

## Promise

VALUE-2: Jackson's annotations apply.

## How it showed

The input type has `@JsonMerge public Address address = new Address()`. A complete input parks the run with "field /address: the field
is missing", in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/merged-property-counts-as-missing.py
```

## Control run

Without the annotation (`CONTROL=1`), the run completes.

## Cause

Jackson's `MergingSettableBeanProperty` updates the existing value and calls no setter, so `Property.markAssigned` is skipped.
`FieldTrackingDeserializer` also lacks `deserialize(parser, context, intoValue)`, so the inner object marks the indexes of the outer one.
In a direct call of the codec, that hid a missing `int` of the outer object, which became 0.

## Fix

A merged property is not required, and its object has its own assignments. Fields that its JSON lacks keep their values, as the
annotation asks.

## Test

`AnnotatedClassTest.mergedPropertyKeepsItsDefaultsAndAssignsNoOtherField` failed without the fix. The script exits with 0.
