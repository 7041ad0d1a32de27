# The Kafka connector started with a wrong address or token

**Found by:** the project's own documents, at d1846202 (K76).

**Symptom:** It joined its group and reported nothing until the first record.

**Cause:** It did not connect to Mailrun at its start.

**Fix:** It exits if the token is unknown, or if no node has answered within 60 s. Until then `/health` fails. It also accepts `acks=-1` and `False`,
warns of an overridden `group.id`, and gives a start the record's trace headers.

**Test:** `ConnectorTest.exitsWithAWrongTokenOrAnUnusableTemporaryDirectory` and `KafkaPropertiesTest`.

**Cost:** An instance that starts during a longer outage needs a supervisor that restarts it.
