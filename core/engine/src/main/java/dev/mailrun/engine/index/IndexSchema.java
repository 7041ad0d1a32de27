package dev.mailrun.engine.index;

import dev.mailrun.engine.store.Table;
import java.util.Arrays;
import java.util.List;

/** The indexes of a partition, besides LISTING, in which every visible run has a key. */
public final class IndexSchema {
  final RunIndex.ByDueTime[] dueIndexes;
  final RunIndex.ByKey[] keyIndexes;

  /** Where the group of each due index follows the due times, or -1 if that index has no groups. */
  final int[] groupPositions;

  /** The number of due times and groups of a run. */
  final int valueCount;

  private final List<Table> dueTables;
  private final int[] duePositionsByTable = new int[Table.values().length];

  @SuppressWarnings("EnumOrdinal")
  public IndexSchema(RunIndex... indexes) {
    dueIndexes =
        Arrays.stream(indexes)
            .filter(RunIndex.ByDueTime.class::isInstance)
            .toArray(RunIndex.ByDueTime[]::new);
    keyIndexes =
        Arrays.stream(indexes)
            .filter(RunIndex.ByKey.class::isInstance)
            .toArray(RunIndex.ByKey[]::new);
    groupPositions = new int[dueIndexes.length];
    int count = dueIndexes.length;
    for (int position = 0; position < dueIndexes.length; position++) {
      groupPositions[position] = dueIndexes[position].hasGroups() ? count++ : -1;
    }
    valueCount = count;
    dueTables = Arrays.stream(dueIndexes).map(RunIndex::getTable).toList();
    Arrays.setAll(duePositionsByTable, ordinal -> dueTables.indexOf(Table.values()[ordinal]));
  }

  public List<Table> getDueTables() {
    return dueTables;
  }

  @SuppressWarnings("EnumOrdinal")
  int getDuePosition(Table table) {
    int position = duePositionsByTable[table.ordinal()];
    if (position < 0) {
      throw new IllegalArgumentException("Table " + table + " is not a due index");
    }
    return position;
  }
}
