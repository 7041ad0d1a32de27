# When a key may forget a reference ID

A key forgot a holder at its close plus the run retention. Three testers' scripts and a review showed that the holder can
outlive that time: the retention grows, time is corrected, or the holder has dead letters. The next holder then read a
payment again.

| Option | Result |
|---|---|
| Store the start, and compute the end from the present policy | Fixes the first two causes. It cannot see dead letters, re-sends or pending deliveries in another partition |
| Let the holder report its remaining retention | It copies the rules of runs into an answer that a later setting outdates |
| Let the holder tell its keys when it is purged | An archived run expires without a command, so nothing could send that |
| Ask the holder, and forget it only when it is gone | Chosen, with the first option as the schedule of the question |

The stored due times are now only schedules. A wrong one costs a question or delays a deletion, and gives no wrong answer.
A holder beyond its retention is asked at intervals that double with its excess, up to one retention, so no constant is needed.

Reference IDs that a handover has copied follow the same rule. An expired batch names one earlier holder to ask, and that
answer decides all its IDs in the next 256. The IDs of the last holder are simply deleted, because its handover copies them again.
Otherwise a long-lived holder would keep its key from having one common route.

**What failed.** All four seeds of `key-expiry` timed out with the fix. They left dead letters in the holders and expected
the keys to vanish, which is the bug. The scenario now acknowledges those letters first, with the same time limit.

**Not covered.** A key does not track up to 10,000 subscribers. After the run retention it queues a repeated event again,
and only the subscribers that have it recognize the duplicate.
