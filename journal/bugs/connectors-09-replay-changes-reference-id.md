# A replay of dead letters changed `{topic}`

**Found by:** an independent tester, a model, at d1846202. K22 was documented.

**Symptom:** With `--reference-id '{topic}:{/id}'`, a replay stored a payment twice. With the default ID, a producer's retry did (K22).

**Cause:** `{topic}` was the dead-letter topic, and the default ID was the record's position.

**Fix:** `{topic}` and the new `{position}` come from the origin headers, which later dead letters keep. `--reference-id` is required.

**Test:** `RecordMapperTest.mapsADeadLetterLikeItsRecord` and `requiresTheChoiceOfAReferenceId`.

**Cost:** A command without `--reference-id` must add it. A producer can set the origin headers.
