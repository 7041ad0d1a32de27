# A lenient mapper still refused unknown fields

Found by an independent tester, a model, at ea95f00. Promise: UPGRADE-1, VALUE-9.

Status: fixed

**How it showed.** The changelog's upgrade step for dropped fields parked the run.

**Cause.** `JacksonCodec` forced the check for unknown fields on every mapper.

**Fix.** It does so only for a mapper from `createMapperBuilder`.

**Cost.** A mapper of another origin that disables `FAIL_ON_UNKNOWN_PROPERTIES` now ignores them in inputs and
step results too.

**Test.** `CodecVersionTest.lenientMapperReadsAnInputWithAnUnknownField` failed without the fix. The tester's
script exits with 0.
