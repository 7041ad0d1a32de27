package dev.mailrun.simulator.membership;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.replication.Replica;
import dev.mailrun.replication.StateMachine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** A partition that stores each command as a key, so that tests can look for lost data. */
final class KeyWriter implements StateMachine {
  private final Replica replica;
  private final Set<ByteString> committedKeys;
  private final List<ByteString> dirtyKeys = new ArrayList<>();
  private boolean leading;

  KeyWriter(Replica replica, Set<ByteString> committedKeys) {
    this.replica = replica;
    this.committedKeys = committedKeys;
  }

  static int getSlot(ByteString key) {
    return key.asReadOnlyByteBuffer().getShort();
  }

  void proposeKeyIfLeading(RandomGenerator random) {
    if (leading) {
      SlotRange slots = replica.getSlots();
      short slot = (short) random.nextInt(slots.firstSlot(), slots.endSlot());
      replica.propose(
          ByteString.copyFrom(
              ByteBuffer.allocate(10).putShort(slot).putLong(random.nextLong()).flip()));
    }
  }

  @Override
  public void onAppend(long index, long term, ByteString key) {}

  @Override
  public boolean apply(long index, long term, ByteString key) {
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
  public void close() {}
}
