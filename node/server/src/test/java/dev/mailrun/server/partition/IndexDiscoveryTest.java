package dev.mailrun.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.index.DueIndex;
import dev.mailrun.engine.item.RunKeys;
import dev.mailrun.engine.store.Table;
import dev.mailrun.engine.store.WriteBatch;
import dev.mailrun.protocol.Slots;
import dev.mailrun.server.limit.QueueHead;
import dev.mailrun.server.limit.QueuedRun;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IndexDiscoveryTest {
  private final LeaderHarness harness = new LeaderHarness();

  @BeforeEach
  void finishInitialScans() {
    harness.advanceMillis(5_000);
  }

  @Test
  void findsEachSlotOfTheRequestedNamesAcrossPages() {
    List<String> names = List.of("z", "aa", "é", "ab", "long-name");
    List<String> requestedNames = List.of("z", "é", "ab", "absent");
    Set<String> expected = new HashSet<>();
    for (int index = 0; index < 10_000; index++) {
      String name = names.get(index % names.size());
      storeEntry("run-" + index, name);
      if (requestedNames.contains(name)) {
        expected.add(name + Slots.computeSlot("run-" + index));
      }
    }
    List<String> found = new ArrayList<>();
    List<String> endedNames = new ArrayList<>();

    for (String name : requestedNames) {
      harness
          .getLeadership()
          .getDiscovery(Table.LIMITED)
          .findFirstEntries(
              name, entry -> found.add(name + entry.slot()), () -> endedNames.add(name));
    }
    harness.advanceMillis(10);

    assertThat(found).hasSameSizeAs(expected);
    assertThat(Set.copyOf(found)).isEqualTo(expected);
    assertThat(endedNames).containsExactlyInAnyOrderElementsOf(requestedNames);
  }

  @Test
  void rescanOfALimitFindsEntriesFromBeforeItsQueue() {
    storeEntry("excluded", "limit");
    var head = new QueueHead(harness.getLeadership(), "limit", false, () -> {});

    head.rescanIndex();
    head.refill(16);
    harness.advanceMillis(10);

    assertThat(head.getOldest()).containsExactly(new QueuedRun(1, "excluded"));
  }

  private void storeEntry(String runId, String name) {
    var batch = new WriteBatch();
    batch.put(Table.LIMITED, DueIndex.encodeKey(RunKeys.encodeRunKey(runId), name, 1), new byte[0]);
    harness.store.write(batch);
  }
}
