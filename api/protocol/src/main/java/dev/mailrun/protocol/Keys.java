package dev.mailrun.protocol;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Locale;

/** The identifiers that derive from a key. They are part of the disk and wire formats. */
public final class Keys {
  /** The state machine version that keys need. */
  public static final int FIRST_VERSION = 4;

  /** Starts the ID of each key's record, which is routed and stored like a run. */
  public static final String RECORD_ID_PREFIX = "mailrun:key:";

  private static final long DEFAULT_BUFFER_TIMEOUT_MILLIS = Duration.ofHours(24).toMillis();

  /** Clients cannot use this prefix, and no outbox does, because no instance ID is 0. */
  public static final String REFERENCE_PREFIX = OutboxReferenceIds.formatPrefix(0);

  private static final int KEY_HASH_BYTES = 8;

  /** The identity of an event in a mailbox. {@code key} is empty if it was sent by run ID. */
  public record Reference(String key, String referenceId) {}

  private Keys() {}

  /** Returns the buffer timeout for the value of its setting, in which 0 stands for the default. */
  public static long getBufferTimeoutMillis(long settingMillis) {
    return settingMillis == 0 ? DEFAULT_BUFFER_TIMEOUT_MILLIS : settingMillis;
  }

  public static String formatRecordId(String key) {
    return RECORD_ID_PREFIX + key;
  }

  public static boolean isRecordId(String id) {
    return id.startsWith(RECORD_ID_PREFIX);
  }

  /** Returns the key of a record ID, and a run ID unchanged. */
  public static String removePrefix(String id) {
    return isRecordId(id) ? id.substring(RECORD_ID_PREFIX.length()) : id;
  }

  /** Returns the reference ID under which a mailbox stores an event of {@code key}. */
  public static String formatReference(String key, String referenceId) {
    return REFERENCE_PREFIX + key.length() + ":" + key + referenceId;
  }

  /** Splits a reference ID that a mailbox has stored. */
  public static Reference parseReference(String storedId) {
    if (!storedId.startsWith(REFERENCE_PREFIX)) {
      return new Reference("", storedId);
    }
    int keyStart = storedId.indexOf(':', REFERENCE_PREFIX.length()) + 1;
    try {
      int keyEnd =
          keyStart + Integer.parseInt(storedId, REFERENCE_PREFIX.length(), keyStart - 1, 10);
      return new Reference(storedId.substring(keyStart, keyEnd), storedId.substring(keyEnd));
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      // Release 0.1.0 reserved no reference IDs.
      return new Reference("", storedId);
    }
  }

  /**
   * Returns what stands for {@code key} in the reference IDs of an erased run. It still tells the
   * events of two keys apart, and differs between runs.
   */
  public static String hashKey(String key, long instanceId) {
    byte[] digest = ByteStrings.computeSha256(ByteString.copyFromUtf8(instanceId + ":" + key));
    return HexFormat.of().formatHex(digest, 0, KEY_HASH_BYTES);
  }

  /** Replaces the key in {@code storedId}, if it has one, by its {@link #hashKey}. */
  public static String eraseKey(String storedId, long instanceId) {
    Reference reference = parseReference(storedId);
    return reference.key().isEmpty()
        ? storedId
        : formatReference(hashKey(reference.key(), instanceId), reference.referenceId());
  }

  /** Returns a send to {@code key}, which a client routes as {@link KeyRouting} describes. */
  public static Command createSend(String key, SendEvent.Builder send, boolean buffer) {
    return Command.newBuilder()
        .setRunId(formatRecordId(key))
        .setSend(send.setKey(KeyAddress.newBuilder().setKey(key).setBuffer(buffer)))
        .build();
  }

  /** Returns "claim", "subscribe" or "release". */
  public static String formatOperation(KeyOperation operation) {
    return operation.name().replace("KEY_OPERATION_", "").toLowerCase(Locale.ROOT);
  }

  public static Query createDescribe(String key) {
    return Query.newBuilder()
        .setRunId(formatRecordId(key))
        .setDescribeKey(DescribeKey.getDefaultInstance())
        .build();
  }

  /** Returns whether the last holder of a key, which {@code run} describes, still holds it. */
  public static boolean isHolder(KeyMember lastHolder, RunDescription run) {
    return run.getInstanceId() == lastHolder.getInstanceId()
        && run.getKeysList().stream().anyMatch(key -> key.getClaimId() == lastHolder.getClaimId());
  }
}
