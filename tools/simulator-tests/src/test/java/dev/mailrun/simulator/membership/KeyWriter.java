package dev.mailrun.simulator.membership;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.replication.Replica;
import dev.mailrun.replication.StateMachine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** A partition that stores each command as a key, so that tests can look for lost data. */
final class KeyWriter implements StateMachine.Reloadable {
  private final Replica replica;
  private final Set<ByteString> committedKeys;
  private final List<ByteString> dirtyKeys = new ArrayList<>();
  private final MemberNode node;
  private final Map<Long, Long> appendNanosByIndex = new HashMap<>();
  private boolean leading;

  KeyWriter(Replica replica, MemberNode node, Set<ByteString> committedKeys) {
    this.node = node;
    this.replica = replica;
    this.committedKeys = committedKeys;
  }

  static int getSlot(ByteString key) {
    return key.asReadOnlyByteBuffer().getShort();
  }

  boolean isServing(int slot) {
    return leading && replica.getSlots().contains(slot);
  }

  void proposeKeyIfLeading(RandomGenerator random) {
    if (leading) {
      SlotRange slots = replica.getSlots();
      short slot = (short) random.nextInt(slots.firstSlot(), slots.endSlot());
      ByteString key =
          ByteString.copyFrom(
              ByteBuffer.allocate(10).putShort(slot).putLong(random.nextLong()).flip());
      node.proposedKeys.add(key);
      replica.propose(key);
    }
  }

  @Override
  public void onAppend(long index, long term, ByteString key) {
    appendNanosByIndex.put(index, node.process.getNanoTime());
  }

  @Override
  public boolean apply(long index, long term, ByteString key) {
    long remainingNanos =
        appendNanosByIndex.get(index) + node.applyDelay.toNanos() - node.process.getNanoTime();
    if (remainingNanos > 0 && node.isApplyDelayed.test(replica.getGroupId())) {
      node.process.schedule(remainingNanos, replica::resumeApply);
      return false;
    }
    appendNanosByIndex.remove(index);
    if (replica.getSlots().contains(getSlot(key))) {
      dirtyKeys.add(key);
      committedKeys.add(key);
    }
    return true;
  }

  @Override
  public void onLeadershipStart(long term) {
    leading = true;
  }

  @Override
  public void onLeadershipEnd() {
    leading = false;
  }

  @Override
  public long getDirtyBytes() {
    return 10L * dirtyKeys.size();
  }

  @Override
  public ByteString drainWrites(WriteBatch batch) {
    dirtyKeys.forEach(key -> batch.put(Table.RUNS, key.toByteArray(), new byte[1]));
    dirtyKeys.clear();
    return ByteString.EMPTY;
  }

  @Override
  public void onWritesStored() {}

  @Override
  public void reload(ByteString metadata) {
    appendNanosByIndex.clear();
  }

  @Override
  public void close() {}
}
