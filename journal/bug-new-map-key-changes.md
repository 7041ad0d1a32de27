# A map key silently changes, or replaces another entry

Found by an independent tester, a model, at 7e28daf0. ea95f00 has it too.

Status: open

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

## Proposed fix

Check keys as values are checked, and refuse a map with fewer entries than its JSON. Recorded values must replay as before.
