package dev.mailrun.engine.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mailrun.engine.item.RunKeys;
import java.nio.ByteBuffer;

/**
 * The key format of TIMERS, RUNNABLE, PARKED, OUTBOX and RETENTION: slot, length-prefixed workflow,
 * due time, run ID. The workflow is empty except in RUNNABLE and PARKED. LIMITED has a queue name
 * there. Values are empty, except that a TIMERS entry has its group from state machine version 2
 * on.
 */
public final class DueIndex {
  private static final int WORKFLOW_OFFSET = RunKeys.SLOT_BYTES + Short.BYTES;

  /** A decoded key. */
  public record Entry(int slot, String workflow, long dueTime, String runId) {}

  private DueIndex() {}

  /** Returns a key just below the entries that are due at {@code dueTime} or later. */
  public static byte[] encodeSeekKey(int slot, String workflow, long dueTime) {
    return allocateKey(slot, workflow, Long.BYTES).putLong(Math.max(dueTime, 0)).array();
  }

  /** Returns the group in the {@code value} of a TIMERS entry, or 0 if it has none. */
  public static int decodeGroup(byte[] value) {
    return switch (value.length) {
      case 0 -> 0;
      case 1 -> Byte.toUnsignedInt(value[0]);
      default -> ByteBuffer.wrap(value).getInt();
    };
  }

  /** State machine version 2 has only groups of one byte. */
  static byte[] encodeGroup(int group) {
    return group <= 0xFF
        ? new byte[] {(byte) group}
        : ByteBuffer.allocate(Integer.BYTES).putInt(group).array();
  }

  public static Entry decodeKey(byte[] key) {
    ByteBuffer buffer = ByteBuffer.wrap(key);
    int workflowLength = buffer.getShort(RunKeys.SLOT_BYTES);
    int runIdOffset = WORKFLOW_OFFSET + workflowLength + Long.BYTES;
    return new Entry(
        RunKeys.decodeSlot(key),
        new String(key, WORKFLOW_OFFSET, workflowLength, UTF_8),
        buffer.getLong(WORKFLOW_OFFSET + workflowLength),
        new String(key, runIdOffset, key.length - runIdOffset, UTF_8));
  }

  public static byte[] encodeKey(byte[] runKey, String workflow, long dueTime) {
    int runIdLength = runKey.length - RunKeys.SLOT_BYTES;
    return allocateKey(RunKeys.decodeSlot(runKey), workflow, Long.BYTES + runIdLength)
        .putLong(Math.max(dueTime, 0))
        .put(runKey, RunKeys.SLOT_BYTES, runIdLength)
        .array();
  }

  private static ByteBuffer allocateKey(int slot, String workflow, int suffixLength) {
    byte[] workflowUtf8 = workflow.getBytes(UTF_8);
    return ByteBuffer.allocate(WORKFLOW_OFFSET + workflowUtf8.length + suffixLength)
        .putShort((short) slot)
        .putShort((short) workflowUtf8.length)
        .put(workflowUtf8);
  }
}
