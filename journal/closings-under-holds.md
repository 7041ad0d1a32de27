# Recording the closing of a name that passes during a hold

A closing time that passes during a hold gives up its timer, which would hide that of a sleep. Version 4 derived the closing
from `held_through` and the time of the last release. A restore lacks the second, and a correction of time reorders the two.

| Option | Result |
|---|---|
| Add the closing when a backup exports the record | Not enough alone: a continuous backup does not export a record again that has not changed |
| Keep the timer, and let the leader queue the sleep in memory | A sleep beyond the queue's lookahead would be lost |
| A due index of its own | The cleanest, but every node must know the list of tables, also those of 0.4.0 during an upgrade |
| Take the start of the next hold as the time up to which names are closed | Wrong after a fork or an outage, where the first entry is held and long after the deadline |
| Start the existing sweep at each release | Chosen, with the two parts below |

The sweep takes time, so two records bridge it. The partition numbers its holds and stores the log time of the entry before
each; a run applies that once, by number. And a backup marks the deadlines that the sweep has not reached.

The sweep now starts again whenever a stored due time may be too late: at a release, a rewind, a shorter retention and a new
version. That also made a shorter retention apply to keys and to runs outside the archive, which the manual promised in
one place and denied in another. Each start has a number, so that a scan from before it reports no progress.

Holds and releases in quick succession restart the scan from the first slot. Answers stay right, but a continuous
backup can lack a closing until one scan has reached its run.
