# A `noexec` temporary directory blocked all dead letters

**Found by:** an independent tester, a model, at d1846202.

**Symptom:** The connector started, and each dead letter failed with `NoClassDefFoundError`.

**Cause:** The zstd library was extracted and loaded at its first use.

**Fix:** It is loaded at the start. The connector otherwise exits, and names the directory and the option.

**Test:** `ConnectorTest.exitsWithAWrongTokenOrAnUnusableTemporaryDirectory`.

**Cost:** Such a host needs `-J-Djava.io.tmpdir`.
