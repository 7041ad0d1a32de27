package dev.mailrun.engine.mailbox;

import static dev.mailrun.protocol.EventState.EVENT_STATE_DEAD_LETTER;
import static dev.mailrun.protocol.EventState.EVENT_STATE_DISCARDED;
import static dev.mailrun.protocol.EventState.EVENT_STATE_READ;
import static dev.mailrun.protocol.EventState.EVENT_STATE_UNREAD;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.block.BlockGroups;
import dev.mailrun.engine.format.LastReadOrBuilder;
import dev.mailrun.engine.format.NameQueue;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.format.StoredEvent;
import dev.mailrun.engine.format.StoredEventOrBuilder;
import dev.mailrun.engine.format.StoredPayload;
import dev.mailrun.engine.item.Match;
import dev.mailrun.engine.item.PayloadStore;
import dev.mailrun.protocol.EventState;
import dev.mailrun.protocol.Keys;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.SendEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The events of a run by sequence, by reference ID, and as one queue of unread events per name.
 * Every operation touches a constant number of keys.
 *
 * <p>Only an event that the handler has finished with leaves its payload to a history block. So
 * discarding the blocks purges those payloads, and rewrites no event.
 */
public final class Mailbox {
  /** What an event costs in the quota besides its payload, name and reference ID. */
  private static final int EVENT_OVERHEAD_BYTES = 32;

  private final RunRecord.Builder record;
  private final PayloadStore payloads;
  private final EventList events;
  private final BlockGroups groups;
  private final NameQueues queues;
  private Map<Long, Payload> preloadedPayloads = Map.of();

  public Mailbox(
      RunRecord.Builder record,
      PayloadStore payloads,
      EventList events,
      BlockGroups groups,
      NameQueues queues) {
    this.record = record;
    this.payloads = payloads;
    this.events = events;
    this.groups = groups;
    this.queues = queues;
  }

  public static boolean isChildOutcomeName(String name) {
    return name.startsWith(Limits.CHILD_EVENT_PREFIX);
  }

  public static long computeQuotaBytes(SendEvent send) {
    return computeQuotaBytes(
        send.getName(),
        send.getReferenceId(),
        send.getPayload().getData().size() + send.getPayload().getHeaders().getSerializedSize());
  }

  public static long computeQuotaBytes(StoredEventOrBuilder event) {
    return computeQuotaBytes(
        event.getName(),
        event.getReferenceId(),
        PayloadStore.getSize(event.getPayload()) + PayloadStore.getHeaderBytes(event.getPayload()));
  }

  private static long computeQuotaBytes(String name, String referenceId, int payloadSize) {
    return (long) EVENT_OVERHEAD_BYTES + name.length() + referenceId.length() + payloadSize;
  }

  public long getEventCount() {
    return events.size();
  }

  public boolean hasSpilled() {
    return events.hasSpilled();
  }

  /** Returns how many events were stored before version 4, and so may lack their codec marks. */
  public long getUnmarkedEventCount() {
    return record.hasUnmarkedEventCount() ? record.getUnmarkedEventCount() : getEventCount();
  }

  public boolean hasEvent(long sequence) {
    return sequence > 0 && sequence <= getEventCount();
  }

  public StoredEvent getEvent(long sequence) {
    StoredEvent event = events.get(sequence);
    StoredPayload payload = event.getPayload();
    return payload.hasGroupNumber() && groups.isDiscarded(payload.getGroupNumber())
        ? event.toBuilder().setPayload(payloads.toDigest(payload)).build()
        : event;
  }

  public void setEvent(long sequence, StoredEvent.Builder event) {
    StoredPayload payload = event.getPayload();
    boolean outlivesHistory = event.getState() != EVENT_STATE_READ && !event.getAcknowledged();
    if (payload.hasGroupNumber() && outlivesHistory) {
      event.setPayload(
          payloads.store(loadPayload(sequence, payload)).toBuilder()
              .setSourceGroupNumber(payload.getGroupNumber()));
    } else if (payload.hasSourceGroupNumber()
        && !outlivesHistory
        && !groups.isDiscarded(payload.getSourceGroupNumber())) {
      event.setPayload(payloads.replaceByBlock(payload, payload.getSourceGroupNumber()));
    }
    events.set(sequence, event.build());
  }

  /**
   * Leaves the payload of {@code event} to the next block, unless the event may need it after its
   * history is deleted. Returns whether it did.
   */
  public boolean sealPayload(long sequence, StoredEvent event) {
    if (event.getState() != EVENT_STATE_READ || outlivesHistory(sequence, event)) {
      return false;
    }
    setEvent(
        sequence,
        event.toBuilder()
            .setPayload(payloads.replaceByBlock(event.getPayload(), groups.getOpenNumber())));
    return true;
  }

  /** Copies the payloads of read events out of their blocks, so that they outlive the history. */
  public void unsealPayloads(List<Long> sequences) {
    preloadSealedPayloads(sequences);
    for (long sequence : sequences) {
      Payload payload = preloadedPayloads.get(sequence);
      if (payload != null) {
        setEvent(sequence, getEvent(sequence).toBuilder().setPayload(payloads.store(payload)));
      }
    }
    clearPreloadedPayloads();
  }

  public NameQueue getQueue(String name) {
    return queues.get(name);
  }

  /** Returns the sequence of the event with {@code referenceId}, or 0. */
  public long findSequence(String referenceId) {
    return events.findSequence(referenceId);
  }

  /** Appends an event that the open wait reads at once, and returns its sequence. */
  public long appendRead(SendEvent send, long now) {
    long sequence = append(send, EVENT_STATE_READ, now);
    recordRead(sequence, computeQuotaBytes(send));
    return sequence;
  }

  /** Appends an event that no wait can read, without its payload, and returns its sequence. */
  public long appendDiscarded(SendEvent send, long now) {
    long sequence = append(send, EVENT_STATE_DISCARDED, now);
    purgePayload(sequence, getEvent(sequence));
    recordRead(sequence, 0);
    return sequence;
  }

  /** Appends a dead letter of a key, which counts as unread in the quota. Returns its sequence. */
  public long appendDeadLetter(StoredEvent.Builder letter) {
    record.setUnreadBytes(record.getUnreadBytes() + computeQuotaBytes(letter));
    return events.add(letter.setState(EVENT_STATE_DEAD_LETTER).build());
  }

  /** Appends an event to the queue of its name, and returns its sequence. */
  public long appendUnread(SendEvent send, long now) {
    long sequence = append(send, EVENT_STATE_UNREAD, now);
    NameQueue.Builder queue = queues.get(send.getName()).toBuilder().setName(send.getName());
    if (queue.getUnreadCount() == 0) {
      queue.setHeadSequence(sequence);
    } else {
      long tailSequence = queue.getTailSequence();
      setEvent(tailSequence, getEvent(tailSequence).toBuilder().setNextSequence(sequence));
    }
    queues.put(queue.setTailSequence(sequence).setUnreadCount(queue.getUnreadCount() + 1).build());
    addUnread(send.getName(), 1, computeQuotaBytes(send));
    return sequence;
  }

  /** Marks the first event of a non-empty queue as read, and returns its quota bytes. */
  public long readHead(NameQueue queue) {
    long sequence = queue.getHeadSequence();
    long quotaBytes =
        removeHead(queue, sequence, getEvent(sequence).toBuilder().setState(EVENT_STATE_READ));
    recordRead(sequence, quotaBytes);
    return quotaBytes;
  }

  /** Discards {@code event}, which is the first of its queue, and deletes its payload. */
  public void discardHead(long sequence, StoredEvent event) {
    removeHead(
        queues.get(event.getName()),
        sequence,
        event.toBuilder()
            .setState(EVENT_STATE_DISCARDED)
            .setPayload(payloads.purge(event.getPayload())));
    recordRead(sequence, 0);
  }

  public void closeName(String name) {
    queues.put(queues.get(name).toBuilder().setName(name).setClosed(true).build());
  }

  public void reopenName(String name) {
    NameQueue queue = queues.get(name);
    if (queue.getClosed()) {
      queues.put(queue.toBuilder().clearClosed().build());
    }
  }

  /** Returns the sequences in the queue of each name, in their order. It reads all those events. */
  public List<List<Long>> listQueuedSequences() {
    List<List<Long>> lists = new ArrayList<>();
    for (NameQueue queue : queues.listQueues()) {
      List<Long> sequences = new ArrayList<>();
      long sequence = queue.getHeadSequence();
      while (sequences.size() < queue.getUnreadCount()) {
        if (!hasEvent(sequence)) {
          throw new IllegalStateException("The queue of \"" + queue.getName() + "\" ends early");
        }
        sequences.add(sequence);
        sequence = getEvent(sequence).getNextSequence();
      }
      lists.add(sequences);
    }
    return lists;
  }

  /** Removes an event from its queue, in which it follows {@code previousSequence} or is first. */
  public void removeQueued(long sequence, long previousSequence, StoredEvent.Builder event) {
    NameQueue.Builder queue = queues.get(event.getName()).toBuilder();
    if (previousSequence != 0) {
      setEvent(
          previousSequence,
          getEvent(previousSequence).toBuilder().setNextSequence(event.getNextSequence()));
      event.setNextSequence(queue.getHeadSequence());
    }
    if (queue.getTailSequence() == sequence) {
      queue.setTailSequence(previousSequence);
    }
    removeHead(queue.build(), sequence, event);
  }

  /** Makes a read event the first of its queue. It precedes all unread events of its name. */
  public void markUnread(long sequence, StoredEvent.Builder event) {
    NameQueue.Builder queue = queues.get(event.getName()).toBuilder().setName(event.getName());
    if (queue.getUnreadCount() == 0) {
      queue.setTailSequence(sequence);
    } else {
      event.setNextSequence(queue.getHeadSequence());
    }
    queues.put(queue.setHeadSequence(sequence).setUnreadCount(queue.getUnreadCount() + 1).build());
    setEvent(sequence, event.setState(EVENT_STATE_UNREAD).clearDrained());
    long quotaBytes = computeQuotaBytes(event);
    addUnread(event.getName(), 1, quotaBytes);
    record
        .setReadBytes(Math.max(record.getReadBytes() - quotaBytes, 0))
        .setReadPrefixLength(Math.min(record.getReadPrefixLength(), sequence - 1))
        .setDrainedSequence(Math.min(record.getDrainedSequence(), sequence - 1));
  }

  /** Gives an event whose history entry is to be deleted a payload that refers to no block. */
  public void detachPayload(MailboxEvent recorded) {
    StoredEvent.Builder event = getEvent(recorded.getSequence()).toBuilder();
    if (event.getPayload().hasGroupNumber()) {
      events.set(
          recorded.getSequence(), event.setPayload(payloads.store(recorded.getPayload())).build());
    } else if (event.getPayload().hasSourceGroupNumber()) {
      event.getPayloadBuilder().clearSourceGroupNumber();
      events.set(recorded.getSequence(), event.build());
    }
  }

  /** Returns whether a later send of {@code name} could be accepted. */
  public boolean isNameOpen(String name) {
    return isChildOutcomeName(name)
        || (!record.getMailboxClosed() && !queues.get(name).getClosed());
  }

  /** Like {@link PayloadStore#compareData}, but also confirms CRCs by a payload in a block. */
  public Match comparePayload(long sequence, StoredEvent event, ByteString data) {
    StoredPayload stored = event.getPayload();
    Match match = payloads.compareData(stored, data);
    return match == Match.UNKNOWN && stored.hasGroupNumber()
        ? Match.fromEquality(loadPayload(sequence, stored).getData().equals(data))
        : match;
  }

  public void purgePayload(long sequence, StoredEvent event) {
    if (!event.getPayload().getPurged()) {
      setEvent(sequence, event.toBuilder().setPayload(payloads.purge(event.getPayload())));
    }
  }

  /**
   * Returns whether a failure can make a dead letter of the read {@code event}, also after a reset.
   */
  private boolean outlivesHistory(long sequence, StoredEvent event) {
    return isInRead(record.getLastReadOrBuilder(), sequence, event)
        || (record.hasInheritedRead()
            && isInRead(record.getInheritedRead().getRead(), sequence, event));
  }

  /** Purges the payload of an event of a deleted history entry, unless a re-send may need it. */
  public void releaseReadPayload(long sequence) {
    StoredEvent event = getEvent(sequence);
    boolean isUnused =
        event.getState() == EVENT_STATE_READ
            ? !outlivesHistory(sequence, event)
            : event.hasDecodeFailure() && event.getAcknowledged();
    if (isUnused) {
      purgePayload(sequence, event);
    }
  }

  /** Returns the event as handlers see it, which excludes its state. */
  public MailboxEvent.Builder toMailboxEvent(
      long sequence, StoredEvent event, boolean includePayload) {
    Keys.Reference reference = Keys.parseReference(event.getReferenceId());
    var mailboxEvent =
        MailboxEvent.newBuilder()
            .setSequence(sequence)
            .setName(event.getName())
            .setReferenceId(reference.referenceId())
            .setKey(record.hasErasure() ? "" : reference.key())
            .setAcceptedAt(event.getAcceptedAt());
    if (includePayload && !event.getPayload().getPurged()) {
      mailboxEvent.setPayload(loadPayload(sequence, event.getPayload()));
    }
    return mailboxEvent;
  }

  /**
   * Deletes about {@code maxItemCount} events and as many queues, and returns whether none remains.
   * Without {@code hasSeparateLimits}, events and queues share that limit.
   */
  public boolean deleteAll(int maxItemCount, boolean hasSeparateLimits) {
    int unusedCount = events.deleteAll(maxItemCount);
    int maxQueueCount = unusedCount > 0 && hasSeparateLimits ? maxItemCount : unusedCount;
    for (int itemCount = 0; itemCount < maxQueueCount; itemCount++) {
      if (!queues.deleteSpilledQueue()) {
        return true;
      }
    }
    return false;
  }

  private Payload loadPayload(long sequence, StoredPayload stored) {
    if (!stored.hasGroupNumber()) {
      return payloads.load(stored);
    }
    Payload preloaded = preloadedPayloads.get(sequence);
    return preloaded != null
        ? preloaded
        : requireNonNull(
            groups.loadEventPayloads(stored.getGroupNumber(), Set.of(sequence)).get(sequence));
  }

  /** Decodes each block group once, and keeps its payloads among {@code sequences} in memory. */
  public void preloadSealedPayloads(List<Long> sequences) {
    Map<Long, Set<Long>> sequencesByGroup = new TreeMap<>();
    for (long sequence : sequences) {
      StoredPayload stored =
          hasEvent(sequence) ? getEvent(sequence).getPayload() : StoredPayload.getDefaultInstance();
      if (stored.hasGroupNumber()) {
        sequencesByGroup
            .computeIfAbsent(stored.getGroupNumber(), number -> new HashSet<>())
            .add(sequence);
      }
    }
    preloadedPayloads = new HashMap<>();
    sequencesByGroup.forEach(
        (number, members) -> preloadedPayloads.putAll(groups.loadEventPayloads(number, members)));
  }

  public void clearPreloadedPayloads() {
    preloadedPayloads = Map.of();
  }

  /** Stores {@code event} and removes it from its queue. Returns its quota bytes. */
  private long removeHead(NameQueue queue, long sequence, StoredEvent.Builder event) {
    queues.put(
        queue.toBuilder()
            .setHeadSequence(event.getNextSequence())
            .setUnreadCount(queue.getUnreadCount() - 1)
            .build());
    setEvent(sequence, event.clearNextSequence());
    long quotaBytes = computeQuotaBytes(event);
    addUnread(event.getName(), -1, -quotaBytes);
    return quotaBytes;
  }

  private long append(SendEvent send, EventState state, long now) {
    payloads.beginCodecMarks(getEventCount());
    boolean hasListSpace =
        record.hasSealed() && events.hasInlineSpace((int) computeQuotaBytes(send));
    StoredPayload payload = payloads.store(send.getPayload(), hasListSpace);
    return events.add(
        StoredEvent.newBuilder()
            .setReferenceId(send.getReferenceId())
            .setName(send.getName())
            .setAcceptedAt(now)
            .setPayload(payload)
            .setState(state)
            .build());
  }

  private void addUnread(String name, int countDelta, long bytesDelta) {
    record.setUnreadCount(record.getUnreadCount() + countDelta);
    record.setUnreadBytes(record.getUnreadBytes() + bytesDelta);
    if (isChildOutcomeName(name)) {
      record.setUnreadChildOutcomeCount(record.getUnreadChildOutcomeCount() + countDelta);
    }
  }

  private void recordRead(long sequence, long quotaBytes) {
    record.setReadBytes(record.getReadBytes() + quotaBytes);
    BlockGroups.addUnsealedBytes(record, quotaBytes);
    if (record.getUnreadCount() == 0) {
      record.setReadPrefixLength(events.size());
    } else if (sequence == record.getReadPrefixLength() + 1) {
      record.setReadPrefixLength(sequence);
    }
  }

  public static boolean isInRead(LastReadOrBuilder read, long sequence, StoredEvent event) {
    return event.getDrained()
        ? read.getFirstDrainedSequence() != 0 && sequence >= read.getFirstDrainedSequence()
        : Collections.binarySearch(read.getSequencesList(), sequence) >= 0;
  }
}
