# A JsonNode field that is null, or holds an ordinary double, parks its run

Found by an independent tester, a model, at d1b5407.

Status: fixed

## Promise broken

Records round-trip as Jackson maps them, and only a value that would change is refused (VALUE-2, VALUE-8). A program that worked
with ea95f00 keeps working.

## How it showed

The type is `record Quote(String id, JsonNode details)`. `details` is null, or is from `new ObjectMapper().readTree` of
`{"total":12345678.9}` or `{"rate":0.0005}`. The outcome depends on the data, so a test with other numbers passes.

## Runs

`journal/reproductions/json-node-is-refused.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Case | Runs | `MailrunClient.start` | Workflow result | Step result |
|---|---|---|---|---|
| Each of the three values | 2 | Throws | Parks | Parks |
| `{"total":1234567.8}` (control) | 1 | Works | Works | Works |
| The three values, at ea95f00 | 1 | Works | Works | Parks |

## Cause

`ValueComparison` compares two `JsonNode`s by `toString`. A `DoubleNode` from 10^7 on or below 10^-3 prints as `1.23456789E7`, and
its decoded `DecimalNode` as `12345678.9`. A null field decodes as `NullNode`, which counts as another class. The check of
transferred values now applies both to clients and results.

## Fix

The numbers of two trees are compared by value. A null `JsonNode` can go to another run or from a client, because its JSON is
exact. As a step result it still parks the run with the field's name, as at ea95f00, because the handler would get a
`NullNode` in place of null. The script now accepts that, and exits with 0.

## Test

`AnnotatedClassTest.numbersOfATreeAreComparedByValue` and `nullTreeCanBeSent` failed without the fix.
