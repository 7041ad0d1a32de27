package dev.mailrun.engine.label;

import static dev.mailrun.engine.command.Checks.check;
import static dev.mailrun.engine.command.Checks.checkCount;
import static dev.mailrun.engine.command.Checks.checkName;
import static dev.mailrun.engine.command.Checks.checkText;

import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.LabelChanges;
import dev.mailrun.protocol.LabelTexts;
import dev.mailrun.protocol.Limits;
import java.util.List;
import java.util.stream.Stream;

/** Validates the labels of starts, commits and filters. */
public final class LabelChecks {
  private LabelChecks() {}

  public static void checkStartLabels(List<String> labels) {
    if (!labels.isEmpty()) {
      checkFilterLabels(labels);
      checkDistinct(labels.stream().map(LabelTexts::getName).toList());
    }
  }

  /** A filter may repeat a name. With two values, it matches no run. */
  public static void checkFilterLabels(List<String> labels) {
    checkCount("labels", labels.size(), Limits.MAX_LABEL_COUNT);
    labels.forEach(LabelChecks::checkLabel);
  }

  public static void checkChanges(CommitTask commit) {
    if (!commit.hasLabelChanges()) {
      return;
    }
    LabelChanges changes = commit.getLabelChanges();
    checkCount(
        "labelChanges",
        changes.getLabelsCount() + changes.getRemovedNamesCount(),
        Limits.MAX_LABEL_CHANGES);
    changes.getLabelsList().forEach(LabelChecks::checkLabel);
    changes.getRemovedNamesList().forEach(name -> checkName("A label name", name));
    checkDistinct(
        Stream.concat(
                changes.getLabelsList().stream().map(LabelTexts::getName),
                changes.getRemovedNamesList().stream())
            .toList());
    check(
        changes.getEntryIndex() >= 0
            && changes.getEntryIndex() <= commit.getEntriesCount()
            && commit.getEntriesList().stream()
                .limit(changes.getEntryIndex())
                .allMatch(entry -> entry.hasStep() || entry.hasMarker()),
        "The entryIndex of labelChanges must follow only steps and markers of the commit");
  }

  private static void checkLabel(String label) {
    check(label.indexOf(LabelTexts.SEPARATOR) >= 0, "A label must have the form name:value");
    checkName("A label name", LabelTexts.getName(label));
    checkText("A label value", LabelTexts.getValue(label), Limits.MAX_NAME_BYTES);
  }

  private static void checkDistinct(List<String> names) {
    check(names.stream().distinct().count() == names.size(), "A label name occurs twice");
  }
}
