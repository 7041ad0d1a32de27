# A fenced Kafka broker hid the lag

**Found by:** an independent tester, a model, at d1846202.

**Symptom:** A payment stayed unread for 330 s, with a lag of 1 s and a healthy connector.

**Cause:** The former leader answered fetches and requests for offsets without an error.

**Fix:** `BrokerMonitor` compares the brokers' offsets in the metadata log. No sample counts while one is behind, and after 5 s the Kafka clients are
replaced.

**Test:** `BrokerMonitorTest`. Only the tester's script has three real brokers.

**Cost:** One request a second to each replica. The clients are replaced repeatedly until they start from a current broker.
