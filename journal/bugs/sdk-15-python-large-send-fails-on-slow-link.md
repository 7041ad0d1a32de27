# A large Python send on a slow link always ended unknown

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** At 100 kB/s, each attempt to send 1 MB was abandoned after 5 s.

**Cause.** The timeout covered the whole attempt.

**Fix.** The body is written in chunks with `TCP_NOTSENT_LOWAT`, so the timeout measures a lack of progress. It doubles
after each round with a timeout, for a slow count or a proxy that buffers.

**Test.** `test_timeout_applies_to_each_chunk_of_an_upload` and `test_timeout_doubles_for_a_slow_request` fail on 0.4.0.
The tester's script exits with 0.

**Cost.** A second silent attempt on one URL takes 10 s instead of 5 s.
