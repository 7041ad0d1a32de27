package dev.mailrun.cluster.control;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.mailrun.cluster.map.MapDeltas;
import dev.mailrun.cluster.map.MapHistory;
import dev.mailrun.cluster.wire.MapUpdate;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.replication.Replica;
import dev.mailrun.replication.StateMachine;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of the controller group. Its whole state is the map, kept in the checkpoint's
 * metadata, and an entry is a finished {@link MapUpdate}. Planning stays outside the log, so
 * controllers of different releases may plan differently without diverging.
 */
final class MapStateMachine implements StateMachine {
  private final Replica replica;
  private final MapHistory history;
  private final Consumer<@Nullable MapStateMachine> onLeadershipChange;
  private ClusterMap map;
  private long pendingIndex;
  private Runnable onPendingApplied = () -> {};
  private boolean dirty;

  /**
   * Restores the map from {@code metadata}.
   *
   * @param onLeadershipChange receives this instance when it starts to lead, and null when it stops
   */
  MapStateMachine(
      Replica replica,
      ByteString metadata,
      MapHistory history,
      Consumer<@Nullable MapStateMachine> onLeadershipChange) {
    this.replica = replica;
    this.history = history;
    this.onLeadershipChange = onLeadershipChange;
    this.map = parse(ClusterMap.parser(), metadata);
  }

  ClusterMap getMap() {
    return map;
  }

  boolean isProposalPending() {
    return pendingIndex != 0;
  }

  /** Proposes {@code update}. {@code onApplied} is dropped if the leadership ends first. */
  void propose(MapUpdate update, Runnable onApplied) {
    pendingIndex = replica.propose(update.toByteString());
    onPendingApplied = onApplied;
  }

  @Override
  public void onAppend(long index, long term, ByteString data) {}

  @Override
  public boolean apply(long index, long term, ByteString data) {
    MapUpdate update = parse(MapUpdate.parser(), data);
    map = MapDeltas.applyUpdate(map, update);
    dirty = true;
    history.apply(update);
    publishMap();
    if (index == pendingIndex) {
      pendingIndex = 0;
      onPendingApplied.run();
    }
    return true;
  }

  @Override
  public void onLeadershipStart(long term) {
    publishMap();
    onLeadershipChange.accept(this);
  }

  @Override
  public void onLeadershipEnd() {
    pendingIndex = 0;
    onLeadershipChange.accept(null);
  }

  @Override
  public long getDirtyBytes() {
    return dirty ? map.getSerializedSize() : 0;
  }

  @Override
  public ByteString drainWrites(WriteBatch batch) {
    dirty = false;
    return map.toByteString();
  }

  @Override
  public void onWritesStored() {}

  @Override
  public void close() {}

  /** Covers a node whose own map was too old for the deltas. */
  private void publishMap() {
    history.apply(MapUpdate.newBuilder().setMap(map).build());
  }

  private static <T> T parse(Parser<T> parser, ByteString data) {
    try {
      return parser.parseFrom(data);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The controller group holds malformed data", e);
    }
  }
}
