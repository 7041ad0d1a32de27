# context.logger dropped the argument extra

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** The record lacked the field.

**Cause.** `LoggerAdapter.process` replaces a call's `extra`.

**Fix.** The two are merged.

**Test.** `test_logger_keeps_extra_fields`. It fails on 0.4.0. The tester's script exits with 0.

**Cost.** None.
