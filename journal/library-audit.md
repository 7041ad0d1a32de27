# What the code assumes of its libraries

## Problem

The simulator replaces RocksDB, Netty, TLS and the file system with models, so a wrong belief about
one of them is in both the code and its tests. A model that had written none of the code read those
boundaries, and the replication, partition and dispatch code above them.

## Findings

| Finding | Effect | Fix |
|---|---|---|
| RocksDB opens a truncated `MANIFEST` as an earlier flush, and the simulator had no such fault | See below | The simulator's `RESTORED_STORE`, and a store test |
| A worker that was refused for too many workflow names had already created a pool for each | Pools are never removed, so the node refused every new workflow until a restart | The limit is checked first; `DispatcherTest` |
| A follower advanced its applied index before an adopted checkpoint was stored | Only the status was wrong | [follower-apply.md](follower-apply.md) |

### The truncated manifest

I cut the manifest of a store with three column families at every byte. Each copy either failed as
corrupt or opened with all tables at one earlier write, so an atomic flush is also atomic in the
manifest. The committed test uses every 11th length.

An older store under an intact log is then the replication layer's problem. It passed 1,500
`reconfiguration` seeds with that fault forced, and I took that for enough. It was not: the long
simulator run combined the fault with an earlier emptied disk, and a replica voted without its log
(`5419fe1`, [simulator.md](simulator.md)).

### Range deletion

`deleteSlots` writes tombstones, which free nothing by themselves. With random 1,000-byte values,
default settings and a flush after the deletion:

| Stored | Deleted | On disk after 5 s and 15 s | `estimateSizeBytes` of the range |
|---|---|---|---|
| 882 MiB | A quarter of the slots | 662 MiB | 0 |
| 196 MiB | All slots | 196 MiB | 196 MiB |

A large store compacted at once. A small one kept the space, and reported it as used, until later
writes caused a compaction. The store now compacts a deleted range of 8 MiB or more itself
([compaction.md](compaction.md)). `DeleteFilesInRange` would free it sooner, but
[breaks snapshots](https://github.com/sofastack/sofa-jraft/issues/768), which a transfer may be reading,
and would remove files before the record that marks the replica as discarded is flushed.

## Netty and the JDK's HTTP client

Netty 4.2.21 was compared with the source of `netty-transport` and `netty-codec-http`, and with the
bytecode of the epoll transport. The source of the TLS handler and of the epoll transport was not read.

| Assumption | What the library does | Result |
|---|---|---|
| A listener accepts up to 16 connections in a poll | The epoll listener compares the new descriptor with 1 to decide whether more are waiting, so it accepts one. An experiment confirmed it | **Fixed** in 9ea4a6e; [http-server.md](http-server.md) has the effect |
| A channel is read up to 16 times in a poll | `DefaultChannelConfig` sets that limit only on the allocator of its constructor. One that replaces it reads once | **Fixed** in bf33f0f |
| `HttpRequest.timeout` covers the response | It ends with the response's head, [until JDK-8208693](https://github.com/openjdk/jdk/pull/27469) | **Fixed** for the CLI, with a test. The fault runner's client still has the gap |
| `ReadTimeoutHandler` limits a request | It counts from the last read, also on an idle connection | **Fixed** in the [generator](load-generator.md) |
| A write takes ownership of its buffer | `AbstractChannel` releases it also if the channel is closed or the message is refused | Holds. With the paranoid leak detector, 5,400 HTTPS requests around a pause, with aborted handshakes, reported no leak |
| Writability changes at the water marks | `ChannelOutboundBuffer` clears it above the high mark and sets it below the low one, and may fire the event inside a flush | Holds; `NettyConnection` defers the event |
| `setAutoRead(false)` stops reading, and `true` resumes it | The flag is checked before each further read, and setting it requests a read | Holds. Messages that were already decoded still arrive, which `PipelineQueue` bounds |
| HTTP keep-alive and pipelining | `isKeepAlive` honours `close` and HTTP/1.0's default. The codec pairs responses with requests, skips `100 Continue`, and fails above the pipeline depth | Holds |
| TCP keepalive detects a dead peer | It has the kernel's timers, two hours by default | Not relied on: peers, clients, workers and HTTP connections have their own timeouts |

### RocksDB's source

The copies that were read are of several releases and none is known to be 11.8.1, so a test on the
library in use stands beside each assumption that it can show.

| Assumption | In the source | Test |
|---|---|---|
| A manual flush cuts all families at one write | `DBImpl::AtomicFlushMemTables` selects the families and switches their memtables after it has stopped writers. Older releases selected them before, and could miss a family that was empty until then. | `killDuringFlushesLeavesEveryPatchUpToOneWrite` |
| So does a flush for the shared memtable limit | `HandleWriteBufferManagerFlush` selects all families under `atomic_flush` | `killedProcessLeavesAllTablesAtTheSameWriteAndNoLibraryFile` |
| The files of a flush appear together | `AtomicFlushMemTablesToOutputFiles` writes the manifest only after every family's file | The truncated manifest |
| `flush` returns when its files are in the manifest | `WaitForFlushMemTables`. A comment there describes an earlier mix-up of the families' memtable numbers. The family with the lowest number would still wait long enough, and all finish together. | None of its own |
| Every block is verified when it is read from a file | `BlockFetcher::ProcessTrailerIfPresent`, under `verify_checksums`. Cached blocks and memtables are not verified again. | `damagedValueIsCorruptionInEveryKindOfRead` |
| A failed compaction fails later writes | Compaction errors go to `ErrorHandler::SetBGError` | `CorruptStoreTest`, when a compaction finds the block first |
| Merging concatenates in order | `StringAppendOperator::Merge`. **Without a base value it returns the operand as the value,** so each part is marked as a patch or not. | `patchOfAnotherValueIsCorruption`, `StateStoreContract` |
| Batch tags 4, 5 and 6 are a delete, a put and a merge in a family | `dbformat.h` | `StateStoreContract` |
| Iterators of several families show one state | The contract of `DB::NewIterators` | `StateStoreContract`, only with a snapshot |
| `fill_cache` also governs index and filter blocks | The block-based table reader checks it for every block type, so those blocks are kept outside the cache | None |
| Strict write-back waits for earlier ranges | `PosixWritableFile::RangeSync` adds `SYNC_FILE_RANGE_WAIT_BEFORE`; durability still comes from the final sync | None |

The store ingests no files. A snapshot is written in ordinary batches, so the rules for ingestion do
not apply.

## Read without a finding

These were checked by reading the code, not by new experiments.

| Area | Assumption | Where it is met |
|---|---|---|
| RocksDB | Without its WAL, only an atomic flush of all families is a consistent point | `RocksOptions`, `RocksStateStore.flush` |
| RocksDB | An invalid iterator may mean an error; a bound must outlive its iterator | `RocksCursor` |
| Files | A rename needs the file synced before and the directory after | `DataDirectory.write`, `WriteAheadLog.createSegment` |
| Files | A failed sync must not be retried; a killed process leaves unsynced data visible | `WriteAheadLog`, `DataDirectory` |
| Files | A read or write may be short | `FileSystemDisk` |
| Netty | A handler releases what it reads, and what it queued but never wrote | `NettyConnection`, `HttpConnection`, `PipelineQueue` |
| Netty | Writes never block, so the sender must watch writability | `ClientSession`, `Peer` |
| Netty | A task's exception is only logged | `NettyEventLoop` |
| Protobuf | Aliased bytes must not be reused; size alone does not bound a parse | `FrameDecoder` allocates each frame; `FieldLimit` |
| Protobuf | Unknown fields count toward the size of a log entry | `CommandValidator` limits the whole command |
| TLS | Trusting a CA does not verify a name or demand a client certificate | `NodeSecurity` |
| HTTP | 401, 405, 429 and 503 carry their headers; closing with unread input can lose the answer | `Problem`, `Router`, `HttpConnection` |

## Known and not changed

- An admitted command kept its whole frame on the heap, and a node remembered 1,024 workflow names until it restarted.
  Both were fixed before 0.4.0; see [bugs/k47-padded-frames-and-workflow-names.md](bugs/k47-padded-frames-and-workflow-names.md).
- A POSIX lock ends when its process closes any descriptor of the file, so nothing in a node may open
  `lock` a second time.
