# A map key silently changes, or replaces another entry

Found by an independent tester, a model, at 7e28daf0. ea95f00 has it too.

Status: fixed

## Promise

VALUE-1 and VALUE-4.

## How it showed

An HTTP client sent `{"1": 5, "01": 7}` for a `Map<Integer, Integer>`, and the handler got `{1=7}`. The key `"200"` became the `Byte` -56,
`"9007199254740993"` another `Double`, and `"20270101"` a `Date` in 1970. Each showed in 2 of 2 runs. In one run, two spellings of a `UUID`
or an `Instant` lost an entry too, as did `"1.0"` and `"1.00"` in a `TreeMap<BigDecimal, String>`.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/map-key-changes.py
```

## Control run

Keys that fit (`CONTROL=1`) decode.

## Cause

`ExactNumbers` and `TextualTimes` wrap no key deserializer. The parser's duplicate detection compares the text of keys, not their values.

## Fix

`ExactKeys` refuses a key that its type cannot hold or that equals an earlier key, and `ExactDates` a number as a date key.
Values of earlier releases replay as before.

## Test

`AnnotatedClassTest.changedKeyOrTimeIsRefusedUnlessRecordedEarlier` failed without the fix. The script exits with 0.

## Cost and limits

Senders of such values now get a decoding error. A run parks if an unreleased build of codec version 3 has decoded one.
Keys of the application's own classes, merged maps and the maps of other Jackson modules are not checked.
