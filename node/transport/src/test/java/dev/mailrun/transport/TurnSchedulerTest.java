package dev.mailrun.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.transport.TurnScheduler.Phase;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TurnSchedulerTest {
  private static final long LINGER_NANOS = 100;

  private record StageRun(Phase phase, long nanoTime) {}

  private final ManualEventLoop loop = new ManualEventLoop();
  private final TurnScheduler turns = new TurnScheduler(loop);
  private final List<StageRun> stageRuns = new ArrayList<>();

  @BeforeEach
  void addStages() {
    for (Phase phase : Phase.values()) {
      turns.addStage(phase, () -> stageRuns.add(new StageRun(phase, loop.getNanoTime())));
    }
    turns.setLingerNanos(LINGER_NANOS);
    loop.advance(10);
  }

  private List<Long> listTimes(Phase phase) {
    return stageRuns.stream().filter(run -> run.phase() == phase).map(StageRun::nanoTime).toList();
  }

  @Test
  void requestsShareOnePartialTurnThatProposesNothing() {
    turns.requestPartialTurn();
    turns.requestPartialTurn();
    loop.advance(1);

    assertThat(stageRuns)
        .map(StageRun::phase)
        .containsExactly(Phase.APPLY, Phase.WRITE, Phase.SEND);
    loop.advance(1_000);
    assertThat(listTimes(Phase.PROPOSE)).containsExactly(100L);
  }

  @Test
  void anAwaitedTurnReplicatesItsProposalWhileOtherProposalsLinger() {
    List<Long> awaitedTimes = new ArrayList<>();

    turns.requestAwaitedTurn(() -> awaitedTimes.add(loop.getNanoTime()));
    loop.advance(1_000);

    assertThat(awaitedTimes).containsExactly(10L);
    assertThat(listTimes(Phase.REPLICATE)).containsExactly(10L, 100L);
    assertThat(listTimes(Phase.PROPOSE)).containsExactly(100L);
    assertThat(turns.isTurnAwaited()).isFalse();
    assertThat(turns.getAwaitedTurnCount()).isOne();
  }

  @Test
  void withoutALingerTheTurnReplacesThePartialTurn() {
    turns.setLingerNanos(0);

    turns.requestPartialTurn();
    loop.advance(1_000);

    assertThat(stageRuns).map(StageRun::phase).containsExactly(Phase.values());
  }

  @Test
  void anExpeditedTurnReplacesTheLingeringTurn() {
    turns.requestPartialTurn();
    turns.expediteTurn();
    loop.advance(1);
    turns.requestTurn();
    loop.advance(1_000);

    assertThat(listTimes(Phase.PROPOSE)).containsExactly(10L, 110L);
    assertThat(listTimes(Phase.SEND)).containsExactly(10L, 110L);
  }

  @Test
  void alignedTurnsReturnToThePeriodsAfterAnExpeditedTurn() {
    turns.alignPeriods(-970);
    turns.addStage(Phase.SEND, turns::requestTurn);

    turns.expediteTurn();
    loop.advance(60);
    turns.expediteTurn();
    loop.advance(200);

    assertThat(listTimes(Phase.PROPOSE)).containsExactly(10L, 30L, 70L, 130L, 230L);
  }
}
