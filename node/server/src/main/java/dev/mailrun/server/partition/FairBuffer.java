package dev.mailrun.server.partition;

import static java.util.Comparator.comparingInt;

import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a {@link DueQueue} has in memory. It serves their groups in round-robin order,
 * and in each group alternately the oldest and the newest ready entry. So a burst delays neither
 * other groups nor the later entries of its own, and no entry starves.
 */
final class FairBuffer {
  private static final class Group {
    final NavigableSet<DueRun> runs = new TreeSet<>();
    boolean servesNewest;
  }

  /** The groups that are not empty, from the one that was served least recently. */
  private final SequencedMap<Integer, Group> groups = new LinkedHashMap<>();

  private int size;

  int getSize() {
    return size;
  }

  void addRun(DueRun run) {
    size += groups.computeIfAbsent(run.group(), _ -> new Group()).runs.add(run) ? 1 : 0;
  }

  boolean hasReadyRun(long now, IntPredicate groupFilter) {
    return findReadyGroup(now, groupFilter) != null;
  }

  @Nullable DueRun pollReadyRun(long now, IntPredicate groupFilter) {
    Group group = findReadyGroup(now, groupFilter);
    if (group == null) {
      return null;
    }
    DueRun run =
        group.servesNewest
            ? group.runs.headSet(new DueRun("", -1, 0, 0, now + 1), false).removeLast()
            : group.runs.removeFirst();
    group.servesNewest = !group.servesNewest;
    size--;
    if (group.runs.isEmpty()) {
      groups.remove(run.group());
    } else {
      groups.putLast(run.group(), group);
    }
    return run;
  }

  private @Nullable Group findReadyGroup(long now, IntPredicate groupFilter) {
    for (Map.Entry<Integer, Group> entry : groups.entrySet()) {
      if (entry.getValue().runs.first().readyTime() <= now && groupFilter.test(entry.getKey())) {
        return entry.getValue();
      }
    }
    return null;
  }

  /** Returns when the next group becomes ready after {@code now}, or {@link Long#MAX_VALUE}. */
  long findNextReadyTime(long now) {
    long nextTime = Long.MAX_VALUE;
    for (Group group : groups.values()) {
      long readyTime = group.runs.first().readyTime();
      nextTime = readyTime > now ? Math.min(nextTime, readyTime) : nextTime;
    }
    return nextTime;
  }

  /** Evicts what would be served last: the middle half of the largest group, repeatedly. */
  void evictRuns(int maxSize, Consumer<DueRun> onEvicted) {
    while (size > maxSize) {
      NavigableSet<DueRun> runs =
          Collections.max(groups.values(), comparingInt(group -> group.runs.size())).runs;
      int evictedCount = Math.max(1, runs.size() / 2);
      int firstIndex = Math.ceilDiv(runs.size() - evictedCount, 2);
      Iterator<DueRun> iterator = runs.iterator();
      for (int index = 0; index < firstIndex + evictedCount; index++) {
        DueRun run = iterator.next();
        if (index >= firstIndex) {
          iterator.remove();
          onEvicted.accept(run);
        }
      }
      size -= evictedCount;
      groups.values().removeIf(group -> group.runs.isEmpty());
    }
  }
}
