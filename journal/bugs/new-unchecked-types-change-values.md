# Three JDK types escape the checks of keys and times

Found by an independent tester, a model, at 1a0c20e6. ea95f00 has it too.

Status: fixed

## Promise

VALUE-1 and VALUE-4.

## How it showed

Each showed in 2 of 2 runs, without an error:

- `{"1.0": 1, "1.00": 2}` in a `ConcurrentNavigableMap<BigDecimal, Integer>` lost an entry.
- The key `"200"` of a `Map.Entry<Byte, Integer>` became -56.
- An `XMLGregorianCalendar` lost its microseconds.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/unchecked-types-change-values.py
```

## Control run

Values that fit (`CONTROL=1`) decode exactly.

## Cause

`ExactKeys` compares keys by their order only for `TreeMap`, and wraps only `MapDeserializer`. `ExactDates` checks only subtypes of
`Date` and `Calendar`, but Jackson reads an `XMLGregorianCalendar` through a `Date`.

## Fix

The keys of every `SortedMap` are compared by their natural order. The key deserializer itself checks numbers, so that covers
`Map.Entry`. `ExactDates` checks an `XMLGregorianCalendar` like a `Calendar`. Values of earlier releases replay as before.

## Test

`DecodingCheckTest.repeatedKeyOfAConcurrentSortedMapIsRefused` and `changedTextIsRefusedUnlessRecordedEarlier` failed without the fix.
The script exits with 0.

## Cost

Such values are now decoding errors. A run parks if an unreleased build of codec version 3 has decoded one.
