# Counts failed and listings took 25 s on 204 nodes

Found by an independent tester, a model, at d1846202 (F6 and K72), on 204 machines with one core each.

Status: fixed, except for filters that must read the record of every run

## How it showed

`count --by-workflow` over 24M runs took 11 to 18 s, and failed once with "No leader answered" beside the verification of a backup.
`list --status parked` and `list --overdue` took 25 s.

## Cause

- Only a search for a label queried partitions concurrently. Other listings, and those of dead letters, asked 816 partitions in turn, and each waits for a checkpoint.
- A count had at most 32 queries in flight. After one overload anywhere it went on with a single one.
- The search threads had the nice value 12, which gives one of them 6% of a core beside one busy thread, and less beside the backup's threads.
- A leader also scanned for the queries whose callers had left.

## Fix

`PageSearch` reads every kind of listing in rounds of up to 128 concurrent ranges. A leader reports the size of its partition, so that a range is no larger than needed.
Without a label, a round covers at most 16 times the slots that the page has so far: a query that ends early, because its scan is expensive, makes the later ranges of its round useless.
A count has up to 128 queries in flight, and an overload halves that number.

The search threads have the nice value 5, and there are two for each core instead of eight. So one search gets 25% of a busy core instead of 6%, and all together 40% instead of 35%.
I rejected eight threads at that priority, which would leave the loop of a one-core node 28%. I also rejected continuing a range after its scan's budget has ended:
that parallelizes filters that read every record, but one request would then last for minutes.

## Test

`ManyPartitionsSearchTest` counts round trips. With 4,096 partitions, a listing of ten rare runs, a listing of dead letters, and a count with one overload each take at most 40, where they took about 4,096.

On 204 machines with 22M runs, the count then took 4.0 s, and the listings 1.6 and 1.7 s.

## Cost

The protocol has two new fields, which are used from state machine version 5. A listing of a small cluster can make about 40 queries where it made 12.
A search for a cold label on one core has two disk reads in flight instead of four.
