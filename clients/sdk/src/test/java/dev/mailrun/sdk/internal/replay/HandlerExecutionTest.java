package dev.mailrun.sdk.internal.replay;

import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_OCCURRENCE;
import static dev.mailrun.protocol.KeyScheme.KEY_SCHEME_POSITION;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.CommitTask;
import dev.mailrun.protocol.EarlierBuilds;
import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.protocol.Task;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.internal.codec.CodecVersion;
import dev.mailrun.sdk.internal.codec.Payloads;
import dev.mailrun.sdk.workflow.Step;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Executions for tasks that only a failover or an upgrade produces. */
final class HandlerExecutionTest implements TaskOwner {
  private final Task.Builder task =
      Task.newBuilder()
          .setRunId("run")
          .setInstanceId(7)
          .setStateMachineVersion(3)
          .setCodec(CodecRecord.newBuilder().setVersion(CodecVersion.CURRENT));
  private final BlockingQueue<Decision> decisions = new LinkedBlockingQueue<>();
  private final List<String> keys = new CopyOnWriteArrayList<>();
  private final Workflow<Void, ?> parallelHandler =
      (context, input) -> context.parallel(List.of(createStep("sea"), createStep("rail")));

  @Test
  void handlerThatResumesBeforeARecordedStepReplaysIt() throws Exception {
    int recordedCount = HistoryCursor.BLOCKING_REPLAY_COST;
    HandlerExecution execution =
        startExecution(
            (context, input) -> {
              for (int count = 0; count < recordedCount + 2; count++) {
                context.parallel(List.of(createStep("scan")));
              }
              return null;
            },
            Collections.nCopies(recordedCount, createEntry("scan")));
    assertThat(decisions.poll(1, MINUTES).blocked()).isTrue();

    execution.resume(
        this, new HistorySlice(List.of(createEntry("scan")), recordedCount + 2, false));

    assertThat(takeCommit().getEntriesList()).isEmpty();
    assertThat(keys).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"payment, true", "refund, false"})
  void uncachedHandlerBlocksOnlyForAnUnreadEventOfItsWait(String unreadName, boolean blocks)
      throws Exception {
    task.addUnreadEventNames(unreadName);
    int recordedCount = HistoryCursor.BLOCKING_REPLAY_COST;
    HandlerExecution execution =
        startExecution(
            (context, input) -> {
              for (int count = 0; count < recordedCount; count++) {
                context.parallel(List.of(createStep("scan")));
              }
              return context.waitFor(EventKey.of("payment", String.class)).payload();
            },
            Collections.nCopies(recordedCount, createEntry("scan")));

    assertThat(decisions.poll(1, MINUTES).blocked()).isEqualTo(blocks);
    execution.abandon();
  }

  @Test
  void historyWithoutASchemeKeepsKeysByPosition() throws Exception {
    startExecution(
        (context, input) -> {
          context.parallel(List.of(createStep("quote")));
          return parallelHandler.run(context, null);
        },
        List.of(createEntry("quote")));

    assertThat(takeCommit().getKeyScheme()).isEqualTo(KEY_SCHEME_POSITION);
    assertThat(keys).containsOnly(formatReleasedKey("sea", 1), formatReleasedKey("rail", 2));
  }

  @Test
  void firstStepsKeepKeysByPositionIfAReleasedWorkerMayHaveStartedThem() throws Exception {
    task.setEarlierBuilds(EarlierBuilds.newBuilder().setPositionKeys(true));

    startExecution(parallelHandler, List.of());

    assertThat(takeCommit().getKeyScheme()).isEqualTo(KEY_SCHEME_POSITION);
    assertThat(keys).containsOnly(formatReleasedKey("sea", 0), formatReleasedKey("rail", 1));
  }

  @Test
  void inheritedSchemeHasTheKeysOfAReleasedWorker() throws Exception {
    task.setInheritsPositionKeys(true);
    startExecution(parallelHandler, List.of());
    task.setKeyScheme(takeCommit().getKeyScheme());

    startExecution(parallelHandler, List.of());
    takeCommit();

    assertThat(keys).containsOnly(formatReleasedKey("sea", 0), formatReleasedKey("rail", 1));
  }

  @Test
  void schemeIsDurableBeforeTheFirstParallelSteps() throws Exception {
    startExecution(parallelHandler, List.of());

    assertThat(takeCommit().getKeyScheme()).isEqualTo(KEY_SCHEME_OCCURRENCE);
    assertThat(keys).isEmpty();
  }

  @Override
  public Task getTask() {
    return task.build();
  }

  @Override
  public boolean expectsResumption() {
    return false;
  }

  @Override
  public boolean isOwned() {
    return true;
  }

  @Override
  public void onDecision(Decision decision) {
    decisions.add(decision);
  }

  private HandlerExecution startExecution(Workflow<Void, ?> handler, List<HistoryEntry> history) {
    task.setHistoryLength(history.size());
    var execution =
        new HandlerExecution(
            WorkflowDefinition.of("test", Void.class, handler),
            HandlerEnvironment.createThreaded(Thread::startVirtualThread),
            getTask(),
            new HistorySlice(history, history.size(), false),
            this);
    Thread.startVirtualThread(execution);
    return execution;
  }

  private CommitTask takeCommit() throws InterruptedException {
    var command = decisions.poll(1, MINUTES).commands().getFirst();
    assertThat(command.hasCommit()).as("%s", command).isTrue();
    return command.getCommit();
  }

  private Step<Boolean> createStep(String name) {
    return Step.of(name, Boolean.class, step -> keys.add(step.idempotencyKey()));
  }

  private static HistoryEntry createEntry(String name) {
    return HistoryEntry.newBuilder()
        .setStep(StepEntry.newBuilder().setName(name).setResult(Payloads.encode(true)))
        .build();
  }

  /** Returns the key that release 0.1.0 gives a step of this run. */
  private static String formatReleasedKey(String name, int position) {
    return UUID.nameUUIDFromBytes(("7/0/" + position + "/3/run" + name).getBytes(UTF_8)).toString();
  }
}
