# A Python `float` rounded a number with a fraction

Found by an independent tester, a model, at 2c9687ad0. Promises: VALUE-1 and PY-3.

**Symptom:** `1234567890123456.78` reached a handler as 1234567890123456.75. Java refuses it for a `double`.

**Cause:** `_decode_float` checked only integers and underflow.

**Fix:** It has Java's rule: the number is the shortest decimal of the float, or the float's exact value at the written precision. The rules for what 0.4.0 has recorded still round.

**Test:** Four cases in `clients/value-cases.json`, which both SDKs run.

**Cost:** Such an event now raises `PayloadDecodeError`. A `Decimal` field accepts it.
