package dev.mailrun.kafka;

import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What a commit tells the partition's next owner beside the offset. Release 0.4.0 stored only
 * {@code topicIdentity}, and an operator's offset has no field at all.
 *
 * @param topicIdentity the Kafka cluster and topic that the offset belongs to
 * @param clusterIdentity the Mailrun cluster that has the records before the offset
 * @param leaseId the assignment that may be sending, or empty if it has stopped
 * @param refusedOffsets the text of {@link RefusedOffsets}
 * @param resetNotice the message of an {@code offset_reset} that may be unwritten, or empty
 */
record CommitMetadata(
    String topicIdentity,
    String clusterIdentity,
    String leaseId,
    String refusedOffsets,
    String resetNotice) {
  /** Release 0.4.0 takes metadata that does not begin with a cluster's ID for an operator's. */
  private static final String PREFIX = "mailrun-2";

  private static final String SEPARATOR = ";";

  static CommitMetadata parse(@Nullable OffsetAndMetadata commit) {
    String text = commit == null ? "" : commit.metadata();
    String[] fields = text.split(SEPARATOR, 6);
    return fields.length == 6 && fields[0].equals(PREFIX)
        ? new CommitMetadata(fields[1], fields[2], fields[3], fields[4], fields[5])
        : new CommitMetadata(text, "", "", "", "");
  }

  String format() {
    return String.join(
        SEPARATOR, PREFIX, topicIdentity, clusterIdentity, leaseId, refusedOffsets, resetNotice);
  }
}
