package dev.mailrun.engine.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.engine.EngineTestBase;
import dev.mailrun.protocol.ChangeFilter;
import dev.mailrun.protocol.ChangeRange;
import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.FeedStatus;
import dev.mailrun.protocol.SetTimeoutHold;
import dev.mailrun.protocol.Slots;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The feed has each change once, and nothing for a request without an effect. */
class ReportedChangesTest extends EngineTestBase {
  private long lastToken;

  /** Returns the type of each change of the run, or the action of an operation. */
  private List<String> listChanges() {
    partition.now++;
    partition.beginBatch();
    FeedStatus status = partition.engine.getFeedStatus();
    ChangeRange range =
        ChangeRange.newBuilder()
            .setEnd(status.getEnd())
            .setFilter(ChangeFilter.newBuilder().setEndSlot(Slots.COUNT))
            .setMaxCount(100)
            .setMaxBytes(1 << 20)
            .build();
    return partition
        .engine
        .createFeedScan(range)
        .readSlice(partition.store)
        .getChangesList()
        .stream()
        .filter(change -> change.getRunId().equals(run.runId()))
        .map(
            change ->
                change.getAction().isEmpty()
                    ? change.getType().name().replace("CHANGE_TYPE_", "")
                    : change.getAction())
        .toList();
  }

  private boolean isHoldUnchanged(boolean held) {
    var hold = SetTimeoutHold.newBuilder().setHeld(held).setRequestToken(++lastToken);
    return run.apply(Command.newBuilder().setSetTimeoutHold(hold)).getUnchanged();
  }

  @Test
  void closeOfARunThatIsTooLargeForTheArchiveAppearsOnce() {
    run.setUnreadEventPolicy(
        "",
        IntStream.range(0, 256)
            .mapToObj(index -> "%0512d".formatted(index))
            .toArray(String[]::new));
    run.complete();
    partition.runBackgroundWork();

    assertThat(listChanges()).containsExactly("STARTED", "CLOSED");
  }

  @Test
  void holdAndReleaseAppearOnlyIfTheyChangeTheRun() {
    assertThat(Stream.of(false, true, true, false).map(this::isHoldUnchanged).toList())
        .containsExactly(true, false, true, false);

    assertThat(listChanges()).containsExactly("STARTED", "hold_timeouts", "release_timeouts");
  }
}
