package dev.mailrun.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * The records that were read from topics that have since been deleted. No other instance can read
 * them, so this one completes them without an assignment. The polling thread owns it.
 */
final class DeletedPartitions {
  private final RecordDispatcher dispatcher;
  private final Map<Backlog, TopicPartition> idsByBacklog = new HashMap<>();

  DeletedPartitions(RecordDispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  void addPartition(TopicPartition id, Backlog backlog) {
    idsByBacklog.put(backlog, id);
    String message =
        ("The topic was deleted, with any records from offset %d on. Of the earlier ones, %d are"
                + " pending in this instance's memory only. A new topic is read from its start")
            .formatted(backlog.getReadPosition().offset(), backlog.getRecordCount());
    backlog.endCommits();
    dispatcher.addResetNotice(id, backlog, message);
  }

  List<Backlog> listBacklogs(TopicPartition id) {
    return idsByBacklog.keySet().stream()
        .filter(backlog -> id.equals(idsByBacklog.get(backlog)))
        .toList();
  }

  /** Forgets the completed partitions, and returns the size of the others. */
  long updatePendingBytes() {
    long byteCount = 0;
    for (var backlogs = idsByBacklog.keySet().iterator(); backlogs.hasNext(); ) {
      Backlog backlog = backlogs.next();
      long sizeBytes = backlog.getSizeBytes();
      if (sizeBytes == 0) {
        backlogs.remove();
        dispatcher.removeBacklog(backlog);
      }
      byteCount += sizeBytes;
    }
    return byteCount;
  }
}
