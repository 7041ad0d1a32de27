package dev.mailrun.replication;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.transport.Job;
import org.jspecify.annotations.Nullable;

/**
 * The application of one Raft group, confined to the loop. Its state is the store's keys in the
 * replica's slots, plus a small metadata value. A snapshot installation or a split closes the
 * instance and creates new ones from the stored state.
 */
public interface StateMachine {
  /** A command has entered the log. Unlike {@link #onAppend}, this is never delayed or omitted. */
  default void onCommandLogged() {}

  /**
   * Announces an entry that may be applied later, so that its data can be prefetched. Calls come in
   * index order, a bounded distance ahead of {@link #apply}. Entries that belong to Raft itself are
   * neither announced nor applied, so indexes have gaps.
   */
  void onAppend(long index, long term, ByteString data);

  /** Returns false to postpone {@link #onAppend} for every entry but the next to be applied. */
  default boolean canPrefetch() {
    return true;
  }

  /** Withdraws the announced entries from {@code fromIndex} on, which a leader has replaced. */
  default void onTruncate(long fromIndex) {}

  /**
   * Returns a job that does the part of the next {@link #apply} that concerns only this instance,
   * or null if there is none. If the job runs, that call comes before any other and returns true.
   */
  default @Nullable Job createApplyJob() {
    return null;
  }

  /**
   * Applies a committed entry, which was announced before.
   *
   * @return false if the entry was not applied because its data is still loading; the state machine
   *     then calls {@link Replica#resumeApply} later
   */
  boolean apply(long index, long term, ByteString data);

  /**
   * Starts to acquire whatever else than the state a leader needs, and returns whether this
   * follower has it. Only a planned transfer waits for that; an election does not.
   */
  default boolean prepareLeadership() {
    return true;
  }

  /**
   * The replica leads in {@code term}, and has applied every entry of earlier terms. After a split,
   * the new instance of the parent starts in the same term as its predecessor.
   */
  void onLeadershipStart(long term);

  /** Ends the leadership. Entries that were proposed may still be applied, or be replaced. */
  void onLeadershipEnd();

  /** Returns the approximate size of the changes since the last {@link #drainWrites}. */
  long getDirtyBytes();

  /**
   * Starts a checkpoint: adds all changes since the previous one to {@code batch}. At most one
   * checkpoint is in flight.
   *
   * @return the metadata to store with the applied index; both halves of a split inherit it
   */
  ByteString drainWrites(WriteBatch batch);

  /** The batch of the last {@link #drainWrites} is now visible in the store. */
  void onWritesStored();

  /** Releases the instance, after {@link #onLeadershipEnd} if it was leading. */
  void close();

  /**
   * A state machine whose only effects are its writes and its metadata. A follower stores the
   * leader's checkpoints instead of applying most entries.
   */
  interface Reloadable extends StateMachine {
    /**
     * Discards all cached state and announced entries, because the store now holds a later state.
     * It is never called while the instance leads or has changes that are not stored.
     */
    void reload(ByteString metadata);
  }

  /** Creates the state machine of a replica. */
  interface Factory {
    /** The metadata is that of the last checkpoint, or the initial value of a new group. */
    StateMachine create(Replica replica, ByteString metadata);
  }
}
