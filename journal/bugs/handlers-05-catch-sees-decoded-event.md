# A catch saw an event on which a lost task had acted

Found by an independent tester, a model, at ea95f00. Promise: VALUE-7.

Status: fixed

**How it showed.** One build decoded a payment and was killed in `ship-order`. The next build could not decode
it, and its `catch` cancelled the order.

**Cause.** `EventDecoder` took the end of the history as proof that no execution had decoded the event.

**Fix.** At the end of the history it parks the run if the task names earlier builds that may have lost a task
there.

**Cost.** A malformed event also parks a run that was runnable when another build lost tasks. It then needs
that build, or code that decodes the event. A marker before each step that follows a decoding would be exact,
but would add a commit to most tasks; it was not built.

**Test.** `CodecVersionTest.catchDoesNotSeeAnEventOnWhichALostTaskMayHaveActed` failed without the fix. The
tester's script exits with 0.
