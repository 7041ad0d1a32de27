package dev.mailrun.engine.label;

import dev.mailrun.engine.record.Run;
import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.LabelChanges;
import dev.mailrun.protocol.LabelTexts;
import dev.mailrun.protocol.Limits;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Stores the labels of a run. They are in its record and not in its history. */
public final class Labels {
  private Labels() {}

  public static void initializeLabels(Run run, List<String> labels) {
    if (!labels.isEmpty()) {
      storeLabels(run, LabelTexts.toMap(labels));
    }
  }

  /** Returns why {@code changes} cannot be applied, or null. */
  public static @Nullable Failure checkChanges(Run run, LabelChanges changes) {
    SortedMap<String, String> valuesByName = computeLabels(run, changes);
    if (valuesByName.size() > Limits.MAX_LABEL_COUNT) {
      String message =
          "The run would have "
              + valuesByName.size()
              + " labels, above the limit of "
              + Limits.MAX_LABEL_COUNT
              + ": "
              + valuesByName.keySet();
      return Failure.newBuilder().setType("TooManyLabels").setMessage(message).build();
    }
    return null;
  }

  /** Applies checked {@code changes}. The next history entry records what a reset restores. */
  public static void applyChanges(Run run, LabelChanges changes) {
    if (!run.record.getPriorStateOrBuilder().hasLabels()) {
      run.record.getPriorStateBuilder().getLabelsBuilder().addAllLabels(run.record.getLabelsList());
    }
    storeLabels(run, computeLabels(run, changes));
  }

  private static SortedMap<String, String> computeLabels(Run run, LabelChanges changes) {
    var valuesByName = new TreeMap<>(LabelTexts.toMap(run.record.getLabelsList()));
    changes.getRemovedNamesList().forEach(valuesByName::remove);
    valuesByName.putAll(LabelTexts.toMap(changes.getLabelsList()));
    return valuesByName;
  }

  private static void storeLabels(Run run, SortedMap<String, String> valuesByName) {
    run.record.clearLabels();
    valuesByName.forEach(
        (name, value) -> run.record.addLabels(LabelTexts.formatLabel(name, value)));
  }
}
