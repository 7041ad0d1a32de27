package dev.mailrun.engine.label;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.index.RunIndex;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.record.Run;
import dev.mailrun.engine.store.Table;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * The format of LABELS: for each label of a run, its LISTING key with the length-prefixed label
 * inserted after the slot. So the runs of a label are in listing order, in which the runs of
 * several labels can be intersected. Values are empty.
 */
public final class LabelIndex implements RunIndex.ByKey {
  @Override
  public Table getTable() {
    return Table.LABELS;
  }

  @Override
  public Map<ByteString, ByteString> deriveRows(Run run) {
    int labelCount = run.record.getLabelsCount();
    if (labelCount == 0 || !run.isVisible()) {
      return Map.of();
    }
    byte[] dueKey =
        DueIndex.encodeKey(
            RunKeys.encodeRunKey(run.runId), run.record.getWorkflow(), run.record.getStartedAt());
    int suffixLength = dueKey.length - RunKeys.SLOT_BYTES;
    Map<ByteString, ByteString> rows = HashMap.newHashMap(labelCount);
    for (int index = 0; index < labelCount; index++) {
      byte[] key =
          allocateKey(
                  RunKeys.decodeSlot(dueKey), run.record.getLabelsBytes(index), 1 + suffixLength)
              .put((byte) run.getStatus().getNumber())
              .put(dueKey, RunKeys.SLOT_BYTES, suffixLength)
              .array();
      rows.put(UnsafeByteOperations.unsafeWrap(key), ByteString.EMPTY);
    }
    return rows;
  }

  /** Returns the bytes that precede the status in the keys of {@code label} in {@code slot}. */
  public static byte[] encodePrefix(int slot, ByteString label) {
    return allocateKey(slot, label, 0).array();
  }

  private static ByteBuffer allocateKey(int slot, ByteString label, int suffixLength) {
    ByteBuffer key =
        ByteBuffer.allocate(RunKeys.SLOT_BYTES + Short.BYTES + label.size() + suffixLength)
            .putShort((short) slot)
            .putShort((short) label.size());
    label.copyTo(key);
    return key;
  }
}
