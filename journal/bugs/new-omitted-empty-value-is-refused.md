# An empty list under NON_EMPTY can be neither sent nor returned

Found by an independent tester, a model, at c182902c. ea95f00 does not have it.

Status: fixed

## Promise

A program that follows the docs of ea95f00 keeps working. They say that Jackson's annotations apply, and name `@JsonInclude`.

## How it showed

The type is `@JsonInclude(NON_EMPTY) record Receipt(String id, List<String> warnings)`. With no warning, `MailrunClient.start` throws
`IllegalArgumentException`, and a run that returns the receipt parks, in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/omitted-empty-value-is-refused.py
```

In one run each, these results also complete with ea95f00 and now park:

- A property with `access = WRITE_ONLY`, such as a password, or with `READ_ONLY`.
- A `BigDecimal` of 10 whose `@JsonSerialize` writes "10.00".
- A bean with an `Optional` field that was never set, and `Optional.empty()` in a `Map<String, Object>` of a record.
- A `Calendar` from `getInstance()`.

## Control run

Both calls work if the list has an element (`CONTROL=1`), and with ea95f00.

## Cause

`ValueComparison.findTransferDifference` decodes the value as its own class, and takes what the annotation asks for as a change.
The reader may have another class, or be an HTTP client. It is the cause of [the formatted time](new-formatted-time-is-refused.md),
which is the only case that the README names. The failure depends on the data, so a test with a filled object misses it.

## Fix

For a value that goes to another run or a client, `ValueComparison` accepts what the property's own annotation declares: a
one-way property, an omitted value that decodes as null, and a converted value whose copy writes the same JSON. Null equals an empty
`Optional`, and a `Calendar` needs only its instant and the rules of its zone.

These are still refused, because no annotation declares the change (VALUE-1): an omitted value that decodes as another default,
a serializer that changes its copy again, and a `Calendar` whose time zone would be lost. Step results are compared as before.

## Test

`AnnotatedClassTest.whatAnAnnotationOmitsOrConvertsIsSent`. The script exits with 0. `GeneratedClassTest` required an error for a
one-way property of an event, and now requires exactly null. A write-only one may instead be reported as missing.
