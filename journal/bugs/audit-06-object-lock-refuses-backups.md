# A bucket with a default Object Lock retention refused every backup

**Found by:** an independent tester, a model, at d1846202, with a mock of Amazon's rule.

**Cause:** Such a bucket requires `Content-MD5` on each upload.

**Fix:** `S3Store.putObject` sends it.

**Test:** `S3StoreTest.uploadHasTheDigestThatObjectLockRequires`.

**Cost:** An MD5 digest of each compressed object.
