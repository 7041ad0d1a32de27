package dev.mailrun.server.partition;

import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.store.KeyValueReader;
import dev.mailrun.engine.store.Table;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the slots in which the queues of one due index have entries. All requests of one turn, or
 * of the previous pass's duration, share one pass over the index. A pass seeks at most once for
 * each pair of a slot and a name that has entries, however many names are requested.
 */
public final class IndexDiscovery {
  private static final int MAX_SEEKS_PER_SCAN = 2_048;

  private record Request(Consumer<DueIndex.Entry> onEntry, Runnable onEnd) {}

  /** {@code nextKey} is null after the last page of a pass. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Page(List<DueIndex.Entry> entries, byte @Nullable [] nextKey) {}

  private final Leadership leadership;
  private final Table table;
  private Map<String, List<Request>> queuedRequestsByName = new HashMap<>();
  private boolean isPassPending;

  IndexDiscovery(Leadership leadership, Table table) {
    this.leadership = leadership;
    this.table = table;
  }

  /**
   * Passes {@code onEntry} the first stored entry of {@code name} in each slot, as of some time
   * after this call, and then runs {@code onEnd}. It stops when the leadership ends.
   */
  public void findFirstEntries(String name, Consumer<DueIndex.Entry> onEntry, Runnable onEnd) {
    queuedRequestsByName
        .computeIfAbsent(name, _ -> new ArrayList<>(1))
        .add(new Request(onEntry, onEnd));
    if (!isPassPending) {
      isPassPending = true;
      leadership.getContext().loop().execute(this::startPass);
    }
  }

  private void startPass() {
    isPassPending = !queuedRequestsByName.isEmpty();
    if (isPassPending) {
      var pass = new Pass(queuedRequestsByName, leadership.getReplica().getSlots());
      queuedRequestsByName = new HashMap<>();
      pass.startScan(Slots.encodeKeyPrefix(pass.slots.firstSlot()));
    }
  }

  private final class Pass {
    private final Map<String, List<Request>> requestsByName;
    private final SlotRange slots;

    /** The names in the order of the index, by their seek keys in slot 0. */
    private final NavigableMap<byte[], String> namesByKey = new TreeMap<>(Arrays::compareUnsigned);

    Pass(Map<String, List<Request>> requestsByName, SlotRange slots) {
      this.requestsByName = requestsByName;
      this.slots = slots;
      requestsByName.keySet().forEach(name -> namesByKey.put(encodeName(name), name));
    }

    void startScan(byte[] firstKey) {
      if (leadership.isActive()) {
        leadership.getContext().scanIndex(table, store -> readPage(store, firstKey), this::endScan);
      }
    }

    private Page readPage(KeyValueReader store, byte[] firstKey) {
      List<DueIndex.Entry> entries = new ArrayList<>();
      byte[] seekKey = firstKey;
      try (var cursor = store.openCursor(table, Slots.encodeKeyPrefix(slots.endSlot()))) {
        for (int seekCount = 0; seekCount < MAX_SEEKS_PER_SCAN; seekCount++) {
          if (!cursor.seek(seekKey)) {
            return new Page(entries, null);
          }
          DueIndex.Entry entry = DueIndex.decodeKey(cursor.getKey());
          if (requestsByName.containsKey(entry.workflow())) {
            entries.add(entry);
          }
          Map.Entry<byte[], String> next = namesByKey.higherEntry(encodeName(entry.workflow()));
          seekKey =
              next == null
                  ? DueIndex.encodeSeekKey(entry.slot() + 1, namesByKey.firstEntry().getValue(), 0)
                  : DueIndex.encodeSeekKey(entry.slot(), next.getValue(), 0);
        }
      }
      return new Page(entries, seekKey);
    }

    private void endScan(Page page) {
      for (DueIndex.Entry entry : page.entries()) {
        requestsByName
            .getOrDefault(entry.workflow(), List.of())
            .forEach(request -> request.onEntry().accept(entry));
      }
      if (page.nextKey() != null) {
        startScan(page.nextKey());
      } else if (leadership.isActive()) {
        requestsByName.values().forEach(all -> all.forEach(request -> request.onEnd().run()));
        startPass();
      }
    }
  }

  private static byte[] encodeName(String name) {
    return DueIndex.encodeSeekKey(0, name, 0);
  }
}
