package dev.mailrun.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.store.ArchiveExpiry;
import dev.mailrun.engine.store.ArchiveRows;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * A state machine that stores each command as a key, and checks the host's side of the {@link
 * StateMachine} contract. Its metadata is a digest of all commands, which replicas must agree on.
 */
final class KeySetMachine implements StateMachine.Reloadable {
  private static final byte[] VALUE = new byte[100];

  final Replica replica;
  final NavigableMap<Long, ByteString> announced = new TreeMap<>();
  long leadingTerm;
  int checkpointCount;

  private final TestCluster cluster;
  private final TestNode node;
  private final Map<Long, ByteString> proposals = new HashMap<>();
  private final List<ByteString> dirtyKeys = new ArrayList<>();
  private List<ByteString> drainedKeys;
  private long digest;
  private boolean closed;

  KeySetMachine(TestCluster cluster, TestNode node, Replica replica, ByteString metadata) {
    this.cluster = cluster;
    this.node = node;
    this.replica = replica;
    reload(metadata);
  }

  @Override
  public void reload(ByteString metadata) {
    assertThat(leadingTerm).isZero();
    assertThat(dirtyKeys).isEmpty();
    assertThat(drainedKeys).isNull();
    announced.clear();
    digest = metadata.isEmpty() ? 0 : metadata.asReadOnlyByteBuffer().getLong();
  }

  /** Returns a command whose key is its first ten bytes. */
  static ByteString createCommand(int slot, long serialNumber) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(200).putShort((short) slot).putLong(serialNumber).clear());
  }

  static int getSlot(ByteString command) {
    return command.asReadOnlyByteBuffer().getShort();
  }

  static byte[] getKey(ByteString command) {
    return command.substring(0, 10).toByteArray();
  }

  static Table getTable(ByteString command) {
    return command.byteAt(9) % 2 == 0 ? Table.RUNS : Table.DEAD_LETTERS;
  }

  boolean contains(ByteString command) {
    return dirtyKeys.contains(command)
        || (drainedKeys != null && drainedKeys.contains(command))
        || node.store.get(getTable(command), getKey(command)) != null;
  }

  boolean propose(ByteString command) {
    long index = replica.propose(command);
    if (index != 0) {
      proposals.put(index, command);
    }
    return index != 0;
  }

  /** Checks that a confirmed read sees {@code command}, which was acknowledged before it began. */
  void verifyRead(ByteString command) {
    replica.confirmRead(
        confirmed -> {
          if (confirmed) {
            assertThat(contains(command)).as("a read on node %d is current", node.id).isTrue();
            cluster.confirmedReadCount++;
          }
        });
  }

  @Override
  public void onAppend(long index, long term, ByteString data) {
    assertThat(closed).isFalse();
    assertThat(announced.tailMap(index)).isEmpty();
    announced.put(index, data);
  }

  @Override
  public void onTruncate(long fromIndex) {
    announced.tailMap(fromIndex).clear();
  }

  @Override
  public boolean apply(long index, long term, ByteString data) {
    assertThat(closed).isFalse();
    assertThat(announced.get(index)).isEqualTo(data);
    if (node.applyPaused || cluster.random.nextInt(50) == 0) {
      node.process.schedule(2_000_000, replica::resumeApply);
      return false;
    }
    assertThat(announced.pollFirstEntry().getKey()).isEqualTo(index);
    assertThat(replica.getSlots().contains(getSlot(data))).isTrue();
    node.executedCount++;
    node.process.computeNanos += node.entryDurationNanos;
    dirtyKeys.add(data);
    digest = digest * 1_000_003 + data.hashCode();
    cluster.recordDigest(replica.getGroupId(), index, digest);
    if (data.equals(proposals.remove(index))) {
      cluster.acknowledged.add(data);
    }
    return true;
  }

  @Override
  public void onLeadershipStart(long term) {
    assertThat(leadingTerm).isZero();
    leadingTerm = term;
    cluster.recordLeader(replica.getGroupId(), term, node.id);
  }

  @Override
  public void onLeadershipEnd() {
    assertThat(leadingTerm).isPositive();
    leadingTerm = 0;
    proposals.clear();
  }

  @Override
  public long getDirtyBytes() {
    return (long) dirtyKeys.size() * VALUE.length;
  }

  @Override
  public ByteString drainWrites(WriteBatch batch) {
    assertThat(drainedKeys).as("the checkpoint in flight").isNull();
    dirtyKeys.forEach(command -> batch.put(getTable(command), getKey(command), VALUE));
    if (cluster.archivesCommands) {
      dirtyKeys.forEach(command -> archiveCommand(command, batch));
    }
    checkpointCount++;
    drainedKeys = List.copyOf(dirtyKeys);
    dirtyKeys.clear();
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(digest).flip());
  }

  /** Commands of one slot replace and delete each other's rows, and expire the earliest ones. */
  private void archiveCommand(ByteString command, WriteBatch batch) {
    long time = command.asReadOnlyByteBuffer().getLong(Short.BYTES) + 1;
    var random = new SplittableRandom(time);
    ByteBuffer key = ByteBuffer.allocate(2 * Short.BYTES);
    key.putShort((short) getSlot(command)).putShort((short) random.nextInt(500));
    byte[] body = new byte[50];
    random.nextBytes(body);
    byte[] value =
        time % 5 == 0 ? ArchiveRows.encodeTombstone(time) : ArchiveRows.encodeValue(time, body);
    batch.put(Table.ARCHIVED_RUNS, key.array(), value);
    batch.put(Table.ARCHIVED_HISTORIES, key.array(), value);
    if (time % 100 == 0) {
      new ArchiveExpiry(replica.getSlots(), time - 8_000, time - 3_000).addTo(batch);
    }
  }

  @Override
  public void onWritesStored() {
    assertThat(closed).isFalse();
    drainedKeys = null;
  }

  @Override
  public void close() {
    assertThat(leadingTerm).isZero();
    closed = true;
    assertThat(node.machines.remove(replica.getGroupId())).isSameAs(this);
  }
}
