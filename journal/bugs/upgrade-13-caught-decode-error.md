# A decoding error that 0.1.0 caught replayed as a value

Found by an independent tester, a model, at ea95f00. Promise: UPGRADE-1, VALUE-6.

Status: fixed

**How it showed.** A run credited 50 under 0.1.0, which could not decode one payment, and returned 950 under
the next SDK.

**Cause.** 0.1.0 records no decoding errors, and the replay tried its rules only after the current ones had
failed.

**Fix.** For an entry with the [codec version](upgrade-01-set-order.md) of 0.1.0, `ValueConverter` applies
those rules first and throws their error.

**Cost.** None.

**Test.** `CodecVersionTest.errorThatTheFirstReleaseCaughtIsThrownAgain` failed without the fix. The tester's
script exits with 0.
