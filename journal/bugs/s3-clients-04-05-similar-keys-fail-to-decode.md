# Valid JSON failed to decode, depending on other payloads

Found by an independent tester, a model, at 2c9687ad0. Promises: VALUE-1, KAFKA-1 and KAFKA-4. Release 0.4.0 has it too.

**Symptom:** With map keys such as `warehouse-01/A04/R07/S08`, up to 896 of 2,000 valid events raised `PayloadDecodeException`. Step results parked their runs,
the Kafka connector wrote `malformed` dead letters or exited, and `mailrun describe` failed.

**Cause:** All parsers of a Jackson factory share one hash table of field names. Its hash adds the groups of 4 bytes behind the first 12, so structured keys collide, and Jackson reports an attack.

**Fix:** `JsonFactories` turns the table off for the codec, the rules of earlier releases, the connector, the sidecar, the CLI and the test kit. The bridge to Jackson 3 does the same.
Without the table, Jackson decodes bytes through a reader that replaces malformed UTF-8 with U+FFFD, so the factory validates the bytes first.
Turning off only `FAIL_ON_SYMBOL_HASH_OVERFLOW` would have kept the shared state, and its cost for each new key.

An application's own `ObjectMapper` keeps its factory. A decoding error that a history has recorded stays; the event is a dead letter, and can be sent again.

**Test:** `JsonFactoriesTest`, `RecordMapperTest.mapsARecordWhoseKeysHaveOneHash`. Their keys collide under every seed of the hash.

**Cost:** The codec now refuses overlong sequences and encoded surrogates, like all other malformed UTF-8. Microseconds for each decoding, in three alternating processes on a shared machine:

| Payload | Before | After |
|---|---|---|
| A record of 4 fields, 100 bytes | 0.52; 0.51; 0.71 | 0.60; 0.71; 0.80 |
| A list of 5,000 of them | 9,469; 8,959; 9,154 | 9,524; 9,838; 9,249 |
| A map with one UUID as its key, of 20,000 different ones | 61; 67; 64 | 4.4; 2.8; 3.3 |
