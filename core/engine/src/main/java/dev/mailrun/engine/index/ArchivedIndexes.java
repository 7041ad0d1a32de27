package dev.mailrun.engine.index;

import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.MergedCursor;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.RunStatus;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The tables that hold the index rows of archived runs, under the keys that they had before. */
public final class ArchivedIndexes {
  private ArchivedIndexes() {}

  /** Returns null if no archived run with {@code status} has rows of {@code index}. */
  static @Nullable Table findTable(Table index, RunStatus status) {
    Table listing =
        switch (status) {
          case RUN_STATUS_COMPLETED -> Table.ARCHIVED_COMPLETIONS;
          case RUN_STATUS_FAILED, RUN_STATUS_CANCELLED -> Table.ARCHIVED_FAILURES;
          default -> null;
        };
    return switch (index) {
      case LISTING -> listing;
      case LABELS -> listing == null ? null : Table.ARCHIVED_LABELS;
      default -> null;
    };
  }

  /**
   * Opens a cursor over the keys of {@code index}, with those of the archived runs that have one of
   * {@code statuses}. It may omit the archived rows up to {@code omittedTime}.
   */
  public static KeyValueReader.Cursor openCursor(
      KeyValueReader snapshot,
      Table index,
      byte[] endKey,
      List<RunStatus> statuses,
      long omittedTime) {
    KeyValueReader.Cursor cursor = snapshot.openCursor(index, endKey);
    Set<Table> opened = EnumSet.noneOf(Table.class);
    for (RunStatus status : statuses) {
      Table table = findTable(index, status);
      if (table != null && opened.add(table)) {
        cursor =
            new MergedCursor(
                cursor, snapshot.openCursorAfter(table, endKey, omittedTime), () -> {});
      }
    }
    return cursor;
  }
}
