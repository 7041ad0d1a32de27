# Three JDK types escape the checks of keys and times

Found by an independent tester, a model, at 1a0c20e6. ea95f00 has it too.

Status: open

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

## Proposed fix

Compare the size of the map with the number of keys, check numbers in `modifyKeyDeserializer`, and add the type to `ExactDates`.
