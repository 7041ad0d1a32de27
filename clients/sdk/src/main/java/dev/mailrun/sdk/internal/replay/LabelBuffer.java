package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.LabelChanges;
import dev.mailrun.protocol.Limits;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The last change of each label since the last commit. */
final class LabelBuffer {
  private final int entryIndex;

  /** A removed label is null. */
  private final Map<String, @Nullable String> labelsByName = new LinkedHashMap<>();

  /** {@code entryIndex} is the number of buffered entries that precede the first change. */
  LabelBuffer(int entryIndex) {
    this.entryIndex = entryIndex;
  }

  int getEntryIndex() {
    return entryIndex;
  }

  void changeLabel(String name, @Nullable String label) {
    if (labelsByName.size() == Limits.MAX_LABEL_CHANGES && !labelsByName.containsKey(name)) {
      throw new IllegalStateException(
          "the handler changes more than %d labels between two steps or waits; a run has at most %d"
              .formatted(Limits.MAX_LABEL_CHANGES, Limits.MAX_LABEL_COUNT));
    }
    labelsByName.put(name, label);
  }

  /** Returns the changes for the commit that begins with the entry at {@code firstIndex}. */
  LabelChanges toProto(int firstIndex) {
    LabelChanges.Builder changes = LabelChanges.newBuilder().setEntryIndex(entryIndex - firstIndex);
    labelsByName.forEach(
        (name, label) -> {
          if (label == null) {
            changes.addRemovedNames(name);
          } else {
            changes.addLabels(label);
          }
        });
    return changes.build();
  }
}
