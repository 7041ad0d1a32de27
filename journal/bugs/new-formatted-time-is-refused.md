# A time with more digits than its pattern can be neither sent nor returned

Found by an independent tester, a model, at 8edfeafe. Promise: a program that worked with ea95f00 keeps working.

Status: fixed

**How it showed.** The type is `record Receipt(@JsonFormat(pattern = "yyyy-MM-dd HH:mm:ss") LocalDateTime createdAt)`, and the
time has a fraction of a second, as `LocalDateTime.now()` does. `MailrunClient.start` throws, and a run that returns it parks.

**Runs.** `journal/reproductions/formatted-time-is-refused.py` showed both, twice. Both work at ea95f00, and without the
fraction (`CONTROL=1`).

**Cause.** The check of [values between runs](handlers-21-value-between-runs.md) takes the precision that the pattern
declares for a change. CHANGELOG.md announces that check, but does not name this case.

**Failed attempt.** In `Mode.TRANSFERRED`, take two times of a field with a pattern as equal if their JSON is.
The script then
passed, but 15 of 400 cases of `GeneratedClassTest` failed: the receiver silently got another time than was sent, which
breaks VALUE-1. The attempt was undone.

**Fix.** docs/values.md of ea95f00 says "A handler gets the value that was sent or recorded", and also "As Jackson 2 maps them. Its
annotations apply". So a pattern declares what is sent, as `@JsonIgnore` does. `FormatPrecision` accepts a copy that is earlier by less
than the smallest unit of the pattern, or of epoch milliseconds. Unlike the first attempt, it refuses `hh` without AM or PM.
The receiver and its replays decode one payload. Step results and states must still be exact, as at ea95f00.

**Test.** `AnnotatedClassTest.timeIsSentWithThePrecisionOfItsPattern` and `formatMayDropOnlyUnitsBelowItsSmallest`. The script exits
with 0. `GeneratedClassTest` read VALUE-1 as requiring an error for such an event. It now requires exactly the truncated time.
