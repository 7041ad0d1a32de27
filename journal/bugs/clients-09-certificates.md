# Intermediate certificates were dropped, and unusable credentials started silently

Found by an independent tester, a model. Promise: SEC-2.

**How it showed.** A chain failed in clients. A node with an expired certificate or another certificate's key ran without a message.

**Cause.** Only the first certificate was read, and nothing was checked.

**Fix.** The whole chain is presented. A node refuses to start if the certificate is outside its validity or does not verify a signature of the key.

**Cost.** None.

**Test.** `CredentialsDirectoryTest.theWholeChainIsPresented` and `theKeyOfAnotherCertificateAndAnExpiredCertificateAreRefused`. They failed without the fix. The tester's script exits with 0.
