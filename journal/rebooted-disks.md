# Rebooted disks: telling a reboot from a restored volume

## Problem

0.3.0 distrusted every disk on a new mount, because a restored snapshot looks exactly like a reboot
([the bug](bugs/replication-01-volume-rollback.md)). That had two costs, both shown by testers' scripts on real processes.

- With one node down, the reboot of another stopped the cluster until an operator acted: 0 of 24 runs were served in 150 s,
  and the status named no cause.
- It did not even cover a restored majority. All voters took part, so they elected a leader, and the sends after the snapshot were gone.

The proof that no rule can separate these cases holds only without state outside the volumes. It overlooked that we can
create such state by default, and that it need not be durable or certain to be useful.

## Options

They differ in the faults that they miss, not in speed.

| Option | Why not, or what it misses | Used |
|---|---|---|
| Trust a remounted disk unless a peer objects | Loses sends whenever the peer that knows is down. This was 0.1.0 | No |
| A witness directory by default | A second fsync in each commit, and it trusts a directory that may be restored with the volume | Stays optional |
| A state file, written before each acknowledgement and synced once a second | Is lost in a pod move, and rolled back with a whole machine | Yes |
| A peer that kept running confirms | Needs a survivor, and is wrong if it was cut off at the snapshot | Yes |
| Workers and clients hold signed marks | They must reconnect in time, and may have visited a clone | Yes |
| The controller holds marks | Its nodes are peers already, and it has no leader when it is needed | No |
| The volume's serial number | Misses a rollback in place, and is known to be stable only for some providers | [Later](#a-snapshot-newer-than-the-last-synced-mark) |

Each source can contradict a disk or confirm it. A contradiction is always sound, except from a clone. A confirmation never is,
so it counts only after 2 s without a contradiction, and silence counts for nothing.

## What may confirm

Most of the work went into confirmations that would have been wrong. A mark that the disk contains proves only that the disk is no
older than the mark. It is evidence only if its holder would have received a later one.

| Counterexample | Rule |
|---|---|
| A peer was cut off an hour before the snapshot, and holds a mark that the snapshot contains | The disk records its position of 2.5 s earlier. A mark below that confirms nothing. No clock is compared |
| A pod returns to a host that has an old state file | The same rule |
| The restored node hands out marks, restarts, and is confirmed by its own marks | The marks of the doubtful process lie above the range that can confirm |
| The peer was killed or paused while the node ran on after the snapshot | The peer says whether it has been running since it got the mark |
| A client has been idle since the snapshot, and wakes up after the restore | It confirms only if it has dialed the node at least every 7 s since |
| The state file is on another partition, logical volume, subvolume or dataset of the same disk | `BlockDevices` follows sysfs to whole disks. Such a file can only contradict |
| The state file could not be written, and stays at the moment of the snapshot | It is deleted after the first error |
| The node reboots again within the timeout | The confirmation is durable. Without one, the first doubt stays while a replica depends on it ([below](#a-doubt-that-outlived-its-replicas)) |

And contradictions that would have been wrong:

| Counterexample | Rule |
|---|---|
| A copy ran on the same machine and overwrote the state file | Each path has its own file, which records where its history branched ([below](#what-an-independent-test-found)) |
| A fork is repeated under one name, so it has the same cluster ID | A fork ignores the state file, and signatures include the fork token |
| A client visited a clone | Once the replicas count, its mark only raises an alert. The node's own mark then replaces it, so it cannot strike at the next reboot |

## Details that turned out to matter

- **The wait needs no new rule in elections.** During the timeout an unverified replica reports itself as lost. The existing
  rule then lets a minority take part at once and stops a quorum, in elections and in a leader's recovery of its followers, also on a
  leader of 0.3.0. It replaced the separate switch that kept an only voter from campaigning.
- **The wait overlaps the election.** Replicas run their pre-votes during it, and a candidate asks a suspect voter again each tick.
  Otherwise an election timeout of 0.8 to 1.3 s would follow the 2 s.
- **One contradiction must stop both volumes.** With evidence against only one of two restored volumes, all three voters elected a
  leader, as fewer than a majority were lost. A node that was rolled back now tells its peers, and an unconfirmed one then goes on
  counting as lost. Applying that to every lost voter was rejected: a power loss of all nodes that destroys one disk would need an operator.
- **Marks are not in the hello.** A client knows an address, not a node ID. The node's first frame names itself, and the client
  answers with that node's marks. SDKs of 0.3.0 never answer, and so are sent none.
- **The running `confirm-disk` uses a file, not HTTP.** It stays one command with one permission, access to the directory, and needs no
  controller or peer. Each start deletes the request, so a snapshot cannot carry it.

## Wrong guesses

- I assumed that workers redial once a second. That held only for refused connections. Against a silent machine an attempt lasted 5 s,
  with SYNs after 0, 1 and 3 s, and then came a backoff of 1 s: a gap of over 3 s in a window of 2 s. A TCP attempt now ends
  after 2 s, and its duration counts toward the backoff.
- Marks first rode on the next frame. 5 of 100 seeds of `moved-volumes` failed, because a worker that had just attached held none. The node
  now answers a subscription at once.
- The simulator's nodes had witness directories by default, which hid a gap of 0.3.0. Without them, `lost-controllers` seed 205 hung: the survivor
  of a `recover` rebooted while it was an only voter, and waited for ever for seeds that were the lost nodes. A confirmed survivor no longer waits for
  silent nodes. A founder still does, since its state file may have been restored with it.

## Results

Real processes on loop-mounted ext4 volumes, three nodes unless stated, on four cores of a busy machine. The times are from the moment that the restarted nodes were live.

| Fault | 0.3.0 | Now |
|---|---|---|
| One node is down and another reboots | No service | 2.3 s |
| All lose power and two return | No service | 2.4 s, and 2.8 s in a second run |
| One is down, and another moves without its state file; no worker | Not run | 2.1 s |
| One is down, and both others move; a worker survives 20 s of dropped packets | Not run | 2.3 s |
| The same with a worker of 0.3.0 | Not run | Waits, and serves 0.6 s after `confirm-disk` |
| A reboot beside a peer of 0.3.0 and a dead node | Not run | 2.7 s |
| One restored volume beside a lagging node, online and offline snapshot | Waits | Waits, as lost |
| The same without the state file, and the lagging node was paused | Not run | Waits |
| Two restored volumes, or the volume of a one-node cluster | Not run | Lost, by the state files |
| Two restored volumes with their state files; a worker survives | Not run | Lost, by the worker |
| The same without a worker | Not run | Serves from the snapshots. This is the assumption |

4,000 seeds of the default rotation from 200,000 passed at 9b1c4a71, with no operator confirming a disk. So did 300 seeds each of `reboots`,
`moved-volumes`, `confirmed-volumes` and `restored-majority`, a few commits earlier.

## Cost to the main job

Each WAL sync is followed by one more write of 36 bytes, which is not synced. A background thread syncs it once a second. Marks are signed twice a second.

`scripts/bench-local --runs 20000 --rate 2000 --warmup 30s --duration 20s`, with one core for each node, ran seven times each at 290c25fd and 059b5c0d,
alternately. The machine was busy with other work, and the state files were on the data disk. No answer was wrong. Medians, with ranges:

| | Before | After |
|---|---|---|
| Acknowledgement, p50 in ms | 13.9 (13.1 to 14.1) | 13.8 (13.4 to 14.5) |
| Acknowledgement, p99 in ms | 30.6 (25.6 to 55.6) | 28.0 (26.6 to 95.7) |
| WAL threads, µs per send | 38.5 (33.2 to 44.4) | 41.5 (35.9 to 46.6) |
| Threads that sync the state files, µs per send | 0.33 (0.29 to 0.37) | 0.75 (0.72 to 0.88) |
| Event loops, µs per send | 208 (182 to 220) | 212 (201 to 220) |
| All threads of the nodes, µs per send | 435 (385 to 633) | 473 (446 to 544) |

Only the background sync is outside the noise. The three kinds of threads that the change touches add 7 µs a send, or 3%, at the median. The last row also holds
the JIT compiler, which was still busy (225 µs in the first run), so it resolves nothing below about 10%. The write is paid for each batch, so
a higher rate should make it cheaper for each send. That was not measured.

## Planted bugs

Each was a one-line change, run against the 65 cases of `DiskVerificationTest` and `StaleDiskTest`.

| Change | Failures |
|---|---|
| The timeout alone verifies a disk | 14 |
| No wait for contradictions | 8 |
| A peer's rollback is ignored | 2 |
| Old marks confirm | 2 |
| The doubtful disk's own marks confirm | 5 |
| A state file on the data disk confirms | 1 |
| The state file of a copy contradicts | 1 |
| A restarted peer confirms | 13 |
| A paused peer confirms | 1 |
| The state file is never synced | 1 |
| The state file is written only at the start | 8 |

Without the check of signatures, the TCP timeout or the shorter backoff, one case each of `DiskMarkTest` or `NettyNetworkTest` failed.

## What an independent test found

A model that had not written the code tested the documented promises on real processes, and a simulator seed added one more find.

### Evidence that survived, but never arrived

| Find | Why it was missed | Change |
|---|---|---|
| All volumes were restored while a gateway or an idle client kept running. 20 acknowledged sends were gone, since the holder dialed only at its next request | Every scenario had workers or busy clients. Idle ones were considered only as a source of wrong confirmations | `NodeWatcher` redials without a request |
| `race` seed 470: a volume went back 0.7 s, the power loss erased the state file's later marks, and the peer that knew was cut off from the node. It passed its mark to a client, which was already connected to the restored node and so never showed it | Marks were returned only in the first exchange. The tests had holders that knew the mark before they connected | The client forwards a mark of another incarnation at once |

Redialing after a closed connection would have passed the tester's script, which kills processes. A restored machine loses power and closes nothing,
so idle connections are pinged too. And the only node that a client has used may stay down, so it then dials that node's fellow replicas.
Pings are limited to 16 a second for each client, since every node is also a client of every other one. A busy connection is never pinged.

Seed 470 passed after the second change for the wrong reason: the timing had shifted, and the state file's sector survived. With the loss of that sector
forced, it failed without forwarding and passed with it. No fault was excluded from the simulator. A seed can still meet the documented assumption,
if a snapshot is under a second old and no client has received a later mark.

### An answer without its mark

`mixed` seed 900, one of 3,000: a node with a slow disk acknowledged its first write after a snapshot, beside one peer. At that instant it lost power,
with the state file's last sector, and returned on the snapshot beside the other peer. A client and a worker had the answer, but marks only twice a second.
A handler saw an event and then a timeout for the same wait.

| Option | Why not | Used |
|---|---|---|
| Sync the state file with each commit while a peer is silent | Silence takes time to notice, and a pod move loses the file | No |
| Marks in every frame | 3 KB a frame with 48 nodes | No |
| Marks in every frame within a budget of 500 marks a second | Under load only some clients get each mark. Some client gets one every 6 ms with three nodes, and every 0.1 s with 48 | Yes |

`storm` seed 5556 then lost a send in the same way, but its answer had gone to the restored node's own HTTP server. No reachable holder had a later mark,
which is the documented assumption, and only a second fsync in each commit (`witness-dir`) closes it. The fault now waits for an answer to an SDK client
when it restores the volume of a node without a witness directory. The state file still loses its last writes, and the other faults still follow any answer.
That narrowed the fault instead of fixing the system, and was [undone later](#a-snapshot-newer-than-the-last-synced-mark).

### State files from another branch

The file assumed that a node has one history. It has two once a copy runs, and intact directories were then declared lost:

- after an upgrade, a rollback from copies to 0.3.0, and a second upgrade, because 0.3.0 does not update the file;
- when a copy had run at another path, and the original rebooted. The test of that case only restarted the original, and no test ran two releases in turn.

| Option | Why not |
|---|---|
| Ignore the file if an earlier release wrote the disk last | Hides the restore of a copy from before the upgrade, and still fails after a reboot if remounts are exempt |
| Use another path's file only if this path has none | Hides an old snapshot at the path from which the volume moved. A rehearsal of an upgrade from 0.3.0 still fails, as the original has no file |
| Let `confirm-disk` override the state file | The operator cannot tell a false alarm from a rollback either |
| Compare the times of the file and the directory | A clock that is set back would hide a rollback |

Now each path has a file, with a lineage that each process writes once: its earlier incarnations, and the first one of its copy if it is a copy.
A file is ignored only with proof of a branch. Either the disk lacks the copy's first incarnation, or its last incarnation has counted, is no ancestor of
the file's writer, and could not have updated the file. A missing lineage proves nothing. Of the 20 cases of `StateFileEvidenceTest`, the 8 false alarms failed
before the change, and the 11 real rollbacks are detected before and after it.

One detection is gone: a node is moved by a file copy, and the old directory is started again after a reboot. That history equals the rehearsal, and without the
reboot it never was detected. Peers and clients still contradict it. Two false alarms remain, as they equal a rollback: an unforked block-level clone
that ran while the original was stopped, and a second upgrade after a data loss or over 64 starts have erased the lineage.

### A doubt that outlived its replicas

`reconfiguration` seed 50007920 of ccf4b130, one of 8,000, never elected a leader again. Node 3 started from a restored volume, and leaders
refilled it within 1.1 s. Then node 1 was restored, and all nodes lost power. The verification of node 3's first mount was still pending, as only
its timeout of 2 s ended it, so the marks of that process could not confirm the second mount, and the state file held no other. An unconfirmed
disk beside a rolled-back one does not count, so every group waited for `confirm-disk`. No data was lost.

| Option | Why not | Used |
|---|---|---|
| End the verification once leaders have verified every replica | It would end before its confirmation in an ordinary reboot, and shorten the time in which a client can contradict the disk | No |
| At a new mount, end an unconfirmed verification on which no replica depends | | Yes |

The result is the state that the timeout would have produced. Both cases of `DiskVerificationTest.diskThatALeaderHasVerifiedCanBeConfirmedAtARebootWithinTheTimeout`
failed before the change. With only this change applied to ccf4b130, the seed has the same faults at the same times, and passes.

### A wider assumption than was stated

Two machines that are restored with their state directories confirm themselves, and serve while the third is down. That equals a power loss from which two
return. The docs had named only one restored volume beside a lagging replica.

## A snapshot newer than the last synced mark

The history of seed 5556: Q is cut off, N's volume is snapshotted, N and P commit a send from an HTTP sender, N loses power with the state file's
unsynced marks, and returns on the snapshot beside Q. Compare it with N and P losing power at the snapshot, and N returning, which must be served.
Everything on N's volume and on Q is the same. So something else must differ: the volume's identity, or a durable write outside the volume that
lies between the WAL's sync and the acknowledgement.

| Option | Why not, or what it misses | Used |
|---|---|---|
| An open or closed record in the state file | It is open in both histories | No |
| A durable intent: a position that the log may reach, synced ahead or in parallel | The log ends before it in both. An intent for each batch still cannot tell a torn last batch from a lost one, and seed 900 lost exactly that | No |
| N votes only for a candidate that cannot lack the tail | Only P is such a candidate, so this is the wait of 0.3.0 | No |
| Sync the state file in every commit | A second fsync in series, in every send. It exists as `witness-dir` | No |
| Acknowledge once all voters have the entry, or else after that sync | Exact, but each send waits for the slowest voter or the second fsync. Not built | No |
| **Sync it in each commit of a group with a silent voter** | Silence takes up to 0.5 s to notice | Yes |
| **A changed volume ID counts as a copy** | A rollback in place, and other providers | Yes |

I had rejected the sync because silence takes time to notice. But the exposure was the whole outage of Q, which can last days, and is now its first 0.5 s.
A loss needs Q cut off, the snapshot, N's power loss and a rollback in place, with P unreachable afterwards, and the cut and the power loss within those 0.5 s.

- Silence is measured by Q's echo of N's mark, not by its messages. A voter that sends but does not receive holds no later mark.
- The check follows the WAL's sync, since a batch can be in flight on a slow disk for longer than the detection takes.
- A batch that was complete before the detection can be committed after it, so the detection also starts a background sync.
- Two followers of an idle group exchange marks only once a second, and count as silent unless another group connects them. The first writes after
  such a pause pay the second fsync on the followers.
- The volume ID only contradicts. Cinder can revert a volume in place, so an equal ID proves nothing. Only serial numbers that are a provider's ID of
  the volume count: a false change on all nodes would stop the cluster until `confirm-disk`. I had neither provider, and tested against a mock of sysfs.

The simulator's fault follows any answer again. A third of its snapshots get a new volume ID. It still waits for an SDK's answer in one case, a rollback
in place less than 0.5 s after the cut, which is a fifth of these restores. Workers' and clients' marks hide the bug in nearly every seed: 500 seeds of a `storm`
with five times as many of these faults passed without either change. So a second build also ignored clients' contradictions, and drew only restores outside that case:

| Build | Failed seeds of 500 |
|---|---|
| Without the two changes | 2, with a lost event and a changed outcome |
| With them | 0 |

The budget of 500 marks a second stays. It is what covers an SDK's answer in that last case, and on a node that has lost its state file.
The cost of the second fsync while a node is down is that of `witness-dir`, and was not measured, as the machine had one disk.

Two machines that are restored with their state files are now detected if their volumes have new IDs. In place, with no surviving worker or client, they
equal a power loss of all nodes, and `twoMachinesThatAreRestoredInPlaceWithTheirStateFilesServe` shows the outcome.

## What it gives up

0.3.0 waited, and this default loses data, if restored and lagging replicas are a majority, holders that were cut off or rolled back at the snapshot
confirm the restored ones, the replicas that have the data are down, and no holder of a later mark connects. That history equals a reboot
beside a dead node. `DiskVerificationTest.peerThatIsCutOffAtTheSnapshot…` shows it, and `disk-verification-timeout = never` keeps the old rule.

A power loss of all nodes now takes at least 2 s, also when every node returns. An idle node makes one more WAL write, 2.5 s after its last.
