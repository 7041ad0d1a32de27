# A Python handler got another input than was sent

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** A `__post_init__` added 200 g at each call. The client sent 1,200, and the handler got 1,400.

**Cause.** Values without a declared type had no round-trip check.

**Fix.** Each dataclass in an input, a result or a reply is decoded as its own class and compared. See [Python's
values](../python-values.md).

**Test.** `test_client_refuses_an_input_that_would_change` and `test_unrecordable_value_parks` fail on 0.4.0. The
tester's script exits with 0.

**Cost.** One more encoding and two decodings for each such value.
