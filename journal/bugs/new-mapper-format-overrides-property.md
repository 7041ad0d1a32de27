# The checks apply the mapper's date format to times that another format writes

Found by an independent tester, a model, at 87530cf7. Both cases are regressions of 44b45425.

Status: fixed

## Promise

VALUE-1 and VALUE-9.

## How it showed

In 2 of 2 runs:

- The mapper has the format `yyyy-MM-dd`, and a property the pattern `yyyy-MM-dd hh:mm`. A child gets 03:30 for 15:30, as with ea95f00.
- The mapper has the format `HH:mm`. A step that returns the `java.sql.Time` 10:11:00 parks its run, which completes with ea95f00.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/mapper-format-overrides-property.py
```

## Control run

Without a format in the mapper (`CONTROL=1`), or before 44b45425, the first run parks and the second completes.

## Cause

`MappedFields.isSameTime` writes both times with the mapper's format, also if the property has its own. `ExactDates.checkText` checks a
`java.sql.Time` against the mapper's pattern, but Jackson uses `toString` and `valueOf` for it.

## Fix

The mapper's precision applies only to a property that declares none. No pattern is checked against a `java.sql.Time`.

## Test

`precisionOfAMapperDoesNotApplyToAPropertyWithAPattern` and `patternOfAMapperDoesNotApplyToASqlTime` in `DecodingCheckTest` failed without
the fix. The script exits with 0.
