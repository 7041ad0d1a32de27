package dev.mailrun.engine.mailbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.mailrun.engine.format.NameQueue;
import dev.mailrun.engine.format.RunRecord;
import dev.mailrun.engine.item.RunItems;
import dev.mailrun.engine.item.StoredMessages;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The queue of each event name that has unread events or is closed. The first few are inline; a
 * name that spilled stays in OVERFLOW until the run is deleted.
 */
public final class NameQueues {
  private final RunRecord.Builder record;
  private final RunItems items;
  private final int maxInlineCount;

  public NameQueues(RunRecord.Builder record, RunItems items, int maxInlineCount) {
    this.record = record;
    this.items = items;
    this.maxInlineCount = maxInlineCount;
  }

  /** Returns the queue of {@code name}, or the default instance if the name has none. */
  NameQueue get(String name) {
    int index = findInlineIndex(name);
    if (index >= 0) {
      return record.getNameQueues(index);
    }
    ByteString spilled = findSpilled(name);
    return spilled == null
        ? NameQueue.getDefaultInstance()
        : StoredMessages.parse(NameQueue.parser(), spilled);
  }

  void put(NameQueue queue) {
    String name = queue.getName();
    int index = findInlineIndex(name);
    if (index >= 0 && queue.getUnreadCount() == 0 && !queue.getClosed()) {
      record.removeNameQueues(index);
    } else if (index >= 0) {
      record.setNameQueues(index, queue);
    } else if (findSpilled(name) != null) {
      items.put(RunItems.Kind.NAME_QUEUE, name, queue.toByteArray());
    } else if (record.getNameQueuesCount() < maxInlineCount) {
      record.addNameQueues(queue);
    } else {
      items.put(RunItems.Kind.NAME_QUEUE, name, queue.toByteArray());
      items.put(RunItems.Kind.NAME, record.getSpilledNameCount(), name.getBytes(UTF_8));
      record.setSpilledNameCount(record.getSpilledNameCount() + 1);
    }
  }

  List<NameQueue> listQueues() {
    List<NameQueue> queues = new ArrayList<>(record.getNameQueuesList());
    for (long number = 0; number < record.getSpilledNameCount(); number++) {
      queues.add(get(items.get(RunItems.Kind.NAME, number).toStringUtf8()));
    }
    return queues;
  }

  /** Deletes one spilled queue, and returns false if there was none. */
  boolean deleteSpilledQueue() {
    long number = record.getSpilledNameCount() - 1;
    if (number < 0) {
      return false;
    }
    items.delete(RunItems.Kind.NAME_QUEUE, items.get(RunItems.Kind.NAME, number).toStringUtf8());
    items.delete(RunItems.Kind.NAME, number);
    record.setSpilledNameCount(number);
    return true;
  }

  private int findInlineIndex(String name) {
    for (int index = 0; index < record.getNameQueuesCount(); index++) {
      if (record.getNameQueues(index).getName().equals(name)) {
        return index;
      }
    }
    return -1;
  }

  private @Nullable ByteString findSpilled(String name) {
    return record.getSpilledNameCount() == 0 ? null : items.find(RunItems.Kind.NAME_QUEUE, name);
  }
}
