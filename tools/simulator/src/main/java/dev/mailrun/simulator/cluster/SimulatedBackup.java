package dev.mailrun.simulator.cluster;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.mailrun.engine.build.LastBuilds;
import dev.mailrun.protocol.BackupChunk;
import dev.mailrun.protocol.RunRow;
import dev.mailrun.protocol.SlotRange;
import dev.mailrun.protocol.Slots;
import dev.mailrun.protocol.SourceBuild;
import dev.mailrun.server.partition.BackupSession;
import dev.mailrun.simulator.history.Violation;
import dev.mailrun.simulator.runtime.Latency;
import dev.mailrun.simulator.runtime.Scheduler;
import dev.mailrun.simulator.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One attempt of {@code mailrun backup}, which calls the nodes' sessions without HTTP. */
public final class SimulatedBackup {
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(3);

  /** Lets deliveries between runs fall between the snapshots of two nodes. */
  private static final Latency REQUEST_LATENCY = Latency.ofMillis(0, 40);

  private record Participant(SimulatedProcess process, BackupSession session) {}

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final List<Participant> participants = new ArrayList<>();
  private final List<RunRow> rows = new ArrayList<>();
  private boolean ended;

  public SimulatedBackup(Scheduler scheduler, SplittableRandom random) {
    this.scheduler = scheduler;
    this.random = random;
  }

  /** Runs the simulation until the attempt ends. Returns no rows if a fault interrupted it. */
  public List<RunRow> readRows(SimulatedCluster cluster) {
    cluster.getNodes().forEach(this::openSession);
    scheduler.runFor(Duration.ofMillis(5));
    boolean complete =
        coversEachSlotOnce()
            && executeStep(this::checkTimeAndTakeSnapshot)
            && executeStep(BackupSession::confirmSnapshot)
            && executeStep((session, onDone) -> readChunks(session, 0, onDone));
    ended = true;
    participants.forEach(
        participant -> participant.process().execute(participant.session()::close));
    return complete ? rows : List.of();
  }

  /** Returns the builds that the manifest names, once {@link #readRows} has succeeded. */
  public List<SourceBuild> listLastBuilds() {
    return LastBuilds.selectLast(
        participants.stream().flatMap(member -> member.session().getLastBuilds().stream()));
  }

  private void openSession(SimulatedNode node) {
    if (!node.isPaused()) {
      node.execute(
          target -> {
            if (!ended) {
              participants.add(
                  new Participant(
                      requireNonNull(node.getProcess()), target.openBackupSession("backup")));
            }
          });
    }
  }

  /** Senders repeat only what they sent from the start of the window on. */
  private void checkTimeAndTakeSnapshot(BackupSession session, Consumer<Boolean> onDone) {
    long aheadMillis = session.getTime() - scheduler.getNowMillis();
    if (aheadMillis > 0) {
      throw new Violation("BACKUP-1", "the window starts " + aheadMillis + " ms in the future");
    }
    session.takeSnapshot(onDone);
  }

  private boolean coversEachSlotOnce() {
    var covered = new BitSet();
    List<SlotRange> ranges =
        participants.stream()
            .flatMap(participant -> participant.session().getSlotRanges().stream())
            .toList();
    ranges.forEach(range -> covered.set(range.firstSlot(), range.endSlot()));
    return covered.cardinality() == Slots.COUNT
        && ranges.stream().mapToInt(SlotRange::size).sum() == Slots.COUNT;
  }

  private boolean executeStep(BiConsumer<BackupSession, Consumer<Boolean>> step) {
    List<Boolean> results = new ArrayList<>();
    for (Participant participant : participants) {
      scheduler.schedule(
          REQUEST_LATENCY.draw(random),
          () ->
              participant
                  .process()
                  .execute(() -> step.accept(participant.session(), results::add)));
    }
    return scheduler.runUntil(() -> results.size() == participants.size(), STEP_TIMEOUT)
        && !results.contains(false);
  }

  private void readChunks(BackupSession session, long index, Consumer<Boolean> onDone) {
    session.readChunk(
        index,
        chunk -> {
          if (chunk == null || chunk.length == 0) {
            onDone.accept(chunk != null);
            return;
          }
          try {
            rows.addAll(BackupChunk.parseFrom(chunk).getRowsList());
          } catch (InvalidProtocolBufferException e) {
            throw new Violation("backup", "chunk " + index + " is malformed", e);
          }
          readChunks(session, index + 1, onDone);
        });
  }
}
