# The brief's load on many machines, with 0.5.0

## Questions

One machine of 32 cores answers none of these: the nodes alone need 24 to 1,000 cores, and would share one disk and one kernel.

| Question | The smallest cluster for it |
|---|---|
| Do twelve aged nodes with disks of 3,000 operations a second and continuous backups carry 40,000 `long` sends/s? 0.4.0 refused 18% | Twelve machines of two cores, four for the backups, two for workers and a generator |
| Do 204 one-core nodes keep the time limits through the storm and the faults that 0.4.0 failed, with thousands of races a second? Can one of their backups be restored? | 204 machines, and about 20 for 600 workers, the generators, the recorder and the backups |
| What breaks first on 1,000 nodes? No release since 0.1.0 has run on so many | 200 machines of five cores with five nodes each, and the same 20 |

The second question needs a second run. The first repeated three steps, which must be settled before 1,000 nodes are worth their cost, and it had no backup under load.
