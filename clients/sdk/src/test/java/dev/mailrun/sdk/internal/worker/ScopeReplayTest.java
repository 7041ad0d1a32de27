package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.LoopState;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.PayloadDecodeException;
import dev.mailrun.sdk.workflow.ChildRequest;
import dev.mailrun.sdk.workflow.ChildRun;
import dev.mailrun.sdk.workflow.Loop;
import dev.mailrun.sdk.workflow.Received;
import dev.mailrun.sdk.workflow.ReplayAssumption;
import dev.mailrun.sdk.workflow.RunCancelledException;
import dev.mailrun.sdk.workflow.TerminalException;
import dev.mailrun.sdk.workflow.Workflow;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Recorded scopes and loops, against the real state machine. */
@ParameterizedClass(name = "threaded = {0}")
@ValueSource(booleans = {false, true})
final class ScopeReplayTest {
  private static final EventKey<Integer> AMOUNT = EventKey.of("amount", Integer.class);
  private static final EventKey<String> TEXT = EventKey.of("text", String.class);

  private static final class OverdraftException extends TerminalException {
    private static final long serialVersionUID = 1;
    private final int amount;

    OverdraftException(int amount) {
      super("overdraft");
      this.amount = amount;
    }
  }

  private final WorkerHarness harness;
  private final List<String> keys = Collections.synchronizedList(new ArrayList<>());

  ScopeReplayTest(boolean threaded) {
    harness = new WorkerHarness(threaded);
  }

  @AfterEach
  void closeHarness() {
    harness.close();
  }

  /** Adds up amounts until one is 0. */
  private static int sumAmounts(WorkflowContext context, IntConsumer onAmount) {
    return context.loop(
        "sum",
        Integer.class,
        0,
        sum -> {
          int amount = context.waitFor(AMOUNT).payload();
          onAmount.accept(amount);
          return amount == 0 ? Loop.exit(sum) : Loop.next(sum + amount);
        });
  }

  private void recordKey(WorkflowContext context, String stepName) {
    context.step(stepName, step -> keys.add(step.idempotencyKey()));
  }

  private void sendAmounts(int... amounts) {
    for (int amount : amounts) {
      harness.send(AMOUNT, amount);
    }
  }

  @Test
  void taskOfThousandthIterationIsAsSmallAsTheSecond() {
    harness.setLimits(16, 1 << 24, 0);
    harness.run((context, unused) -> sumAmounts(context, amount -> recordKey(context, "book")));
    sendAmounts(1, 1);
    int secondTaskBytes = harness.getLastTask().getSerializedSize();
    for (int index = 0; index < 997; index++) {
      harness.submitSend(WorkerHarness.RUN_ID, AMOUNT, 1);
      if (index % 50 == 0) {
        harness.waitUntilIdle();
      }
    }
    harness.waitUntilIdle();
    sendAmounts(1);
    assertThat(harness.getLastTask().getHistoryCount()).isEqualTo(2);
    assertThat(harness.getLastTask().getSerializedSize()).isLessThan(secondTaskBytes + 24);
    LoopState loop = harness.describe().getLoops(0);
    assertThat(loop.getIterationCount()).isEqualTo(1_000);
    assertThat(loop.getState().getData().toStringUtf8()).isEqualTo("1000");
    assertThat(harness.readHistory().getFirst().getWait().getEvents(0).getSequence()).isEqualTo(1);
    sendAmounts(0);
    assertThat(harness.getResultJson()).isEqualTo("1000");
    assertThat(keys.stream().distinct()).hasSize(1_001).hasSameSizeAs(keys);
  }

  @Test
  void stateBeforeAStepNeedsNoCommitOfItsOwn() {
    harness.run(
        (context, unused) ->
            context.loop(
                "poll",
                Integer.class,
                0,
                sum -> {
                  recordKey(context, "request");
                  return Loop.next(sum + context.waitFor(AMOUNT).payload());
                }));
    sendAmounts(1, 2, 3);
    assertThat(harness.getCommits()).hasSize(4);
    assertThat(keys).hasSize(4).doesNotHaveDuplicates();
  }

  @Test
  void skipsNestedAndConsecutiveScopesWithOneName() {
    var entryCount = new AtomicInteger();
    harness.run(
        (context, unused) -> {
          int first = context.scope("sum", Integer.class, entryCount::incrementAndGet);
          int total =
              context.loop(
                  "sum",
                  Integer.class,
                  0,
                  sum -> {
                    int product =
                        sumAmounts(context, amount -> {}) * sumAmounts(context, amount -> {});
                    return product == 0 ? Loop.exit(sum) : Loop.next(sum + product);
                  });
          return List.of(first, total, context.waitFor(AMOUNT).payload());
        });
    sendAmounts(1, 2, 0, 4, 0, 5, 0, 2);
    assertThat(harness.describe().getLoopsList())
        .extracting(loop -> loop.getState().getData().toStringUtf8())
        .containsExactly("12", "5", "2");
    sendAmounts(0, 0, 0, 7);
    assertThat(harness.getLastTask().getHistoryCount()).isEqualTo(3);
    assertThat(harness.getResultJson()).isEqualTo("[1,22,7]");
  }

  @Test
  void continueAsNewInsideALoopStartsWithoutSkippedEntries() {
    harness.run(
        (context, input) ->
            sumAmounts(
                context,
                amount -> {
                  recordKey(context, "book");
                  if (amount < 0) {
                    context.continueAsNew(amount);
                  }
                }));
    sendAmounts(1, 2, -1);
    assertThat(harness.describe().getLoopsList()).isEmpty();
    sendAmounts(4, 5, 0);
    assertThat(harness.getResultJson()).isEqualTo("9");
    assertThat(keys).hasSize(6).doesNotHaveDuplicates();
  }

  @Test
  void replaysAFailureAsItself() {
    harness.run(
        (context, unused) -> {
          try {
            return sumAmounts(
                context,
                amount -> {
                  if (amount < 0) {
                    throw new OverdraftException(amount);
                  }
                });
          } catch (OverdraftException e) {
            return e.amount + sumAmounts(context, amount -> {});
          }
        });
    sendAmounts(1, 2, -5, 20, 0);
    assertThat(harness.getResultJson()).isEqualTo("15");
    assertThat(harness.readHistory().get(5).getMarker().getFailure().getMessage())
        .isEqualTo("overdraft");
  }

  @Test
  void scopeThatThrewWithoutAnEntryDoesNotTakeTheNextScopesResult() {
    harness.run(
        (context, unused) -> {
          List<Integer> numbers = new ArrayList<>();
          for (String text : List.of("x", "7", "y", "z", "8")) {
            try {
              numbers.add(context.scope("parse", Integer.class, () -> Integer.parseInt(text)));
            } catch (NumberFormatException e) {
              context.retireVersion("default-number", 1);
              numbers.add(-1);
            }
          }
          context.waitFor(AMOUNT);
          return numbers;
        });
    sendAmounts(1);
    assertThat(harness.getResultJson()).isEqualTo("[-1,7,-1,-1,8]");
  }

  @Test
  void addedScopeWithoutAnEntryDoesNotTakeTheNextScopesResult() {
    harness.run((context, unused) -> context.waitFor(AMOUNT).payload());
    harness.deploy(
        (context, unused) ->
            List.of(
                context.scope("item", Integer.class, () -> 0),
                context.scope("item", Integer.class, () -> context.waitFor(AMOUNT).payload()),
                context.waitFor(AMOUNT).payload()));
    sendAmounts(5, 6);
    assertThat(harness.getResultJson()).isEqualTo("[0,5,6]");
  }

  @Test
  void retiredVersionAtTheStartOfNestedScopesIsSkippedWithTheOuterOne() {
    // The first task replays the version marker, and records the first iteration.
    harness.submitStart(WorkerHarness.RUN_ID, null);
    harness.submitSend(WorkerHarness.RUN_ID, AMOUNT, 1);
    harness.deploy(
        (context, unused) ->
            context.loop(
                "outer",
                Integer.class,
                0,
                sum -> {
                  context.scope("inner", () -> context.retireVersion("booking", 1));
                  recordKey(context, "book");
                  int amount = context.waitFor(AMOUNT).payload();
                  return amount == 0 ? Loop.exit(sum) : Loop.next(sum + amount);
                }));
    harness.waitUntilIdle();
    sendAmounts(2, 3, 0);
    assertThat(harness.getResultJson()).isEqualTo("6");
    assertThat(harness.getLastTask().getHistoryCount()).isEqualTo(4);
  }

  @Test
  void skippedScopeStillCountsAsHavingDeliveredTheCancellation() {
    harness.run(
        (context, unused) -> {
          int sum =
              context.scope(
                  "guarded",
                  Integer.class,
                  () -> {
                    try {
                      return sumAmounts(context, amount -> {});
                    } catch (RunCancelledException e) {
                      return -1;
                    }
                  });
          context.sleep(Duration.ofSeconds(1));
          return sum;
        });
    sendAmounts(1);
    harness.cancel();
    harness.advanceTime(Duration.ofSeconds(1));
    assertThat(
            harness.getLastTask().getHistory(0).getMarker().getScope().getCancellationDelivered())
        .isTrue();
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_CANCELLED);
    assertThat(harness.describe().getResult().getData().toStringUtf8()).isEqualTo("-1");
  }

  @Test
  void randomGeneratorContinuesAfterSkippedIterations() {
    harness.run(
        (context, unused) -> {
          RandomGenerator random = context.newRandom();
          sumAmounts(context, amount -> random.nextGaussian());
          context.waitFor(AMOUNT);
          return random.nextGaussian() + "/" + random.nextLong();
        });
    sendAmounts(1, 1, 0, 1);
    var expected = new Random(harness.readHistory().getFirst().getMarker().getValue());
    for (int index = 0; index < 3; index++) {
      expected.nextGaussian();
    }
    assertThat(harness.getResultJson())
        .isEqualTo("\"" + expected.nextGaussian() + "/" + expected.nextLong() + "\"");
  }

  @Test
  void childThatWasAwaitedInASkippedScopeKeepsItsResult() {
    Workflow<Integer, Integer> parent =
        (context, unused) -> {
          ChildRun<Integer> child = context.startChild("child", "double", 4, Integer.class);
          int result = context.scope("await", Integer.class, child::awaitResult);
          return result + context.waitFor(AMOUNT).payload() + child.awaitResult();
        };
    harness.deployAll(
        WorkflowDefinition.of(WorkerHarness.WORKFLOW, Integer.class, parent),
        WorkflowDefinition.of("double", Integer.class, (context, input) -> 2 * input));
    harness.submitStart(WorkerHarness.RUN_ID, null);
    harness.waitUntilIdle();
    sendAmounts(1);
    assertThat(harness.getResultJson()).isEqualTo("17");
  }

  @ParameterizedTest
  @CsvSource({"200, 3000, 1", "600, 1, 1", "3, 600000, 1", "12, 100000, 6"})
  void loopThatAwaitsEarlierChildrenRecordsEachIteration(
      int childCount, int resultChars, int childrenPerIteration) {
    var bodyCallCount = new AtomicInteger();
    int batchCount = childCount / childrenPerIteration;
    Workflow<Integer, Integer> parent =
        (context, unused) -> {
          List<ChildRun<String>> children =
              context.startChildren(
                  IntStream.range(0, childCount)
                      .mapToObj(index -> new ChildRequest("child-" + index, "repeat", resultChars))
                      .toList(),
                  String.class);
          context.loop(
              "collect",
              Integer.class,
              0,
              index -> {
                if (index >= batchCount) {
                  bodyCallCount.addAndGet(index < batchCount + 2 ? 1 : 0);
                  return context.waitFor(AMOUNT).payload() == 0
                      ? Loop.exit(0)
                      : Loop.next(index + 1);
                }
                for (int offset = 0; offset < childrenPerIteration; offset++) {
                  ChildRun<String> child = children.get(index * childrenPerIteration + offset);
                  context.scope("await", Integer.class, () -> child.awaitResult().length());
                }
                return Loop.next(index + 1);
              });
          context.waitFor(AMOUNT);
          return children.stream().mapToInt(child -> child.awaitResult().length()).sum();
        };
    harness.setLimits(16, 1 << 24, 0);
    harness.deployAll(
        WorkflowDefinition.of(WorkerHarness.WORKFLOW, Integer.class, parent),
        WorkflowDefinition.of("repeat", Integer.class, (context, input) -> "x".repeat(input)));
    harness.submitStart(WorkerHarness.RUN_ID, null);
    harness.waitUntilIdle();
    for (int index = batchCount; index < batchCount + 3; index++) {
      assertThat(harness.describe().getLoopsList())
          .extracting(LoopState::getIterationCount)
          .containsExactly((long) index);
      sendAmounts(1);
    }
    bodyCallCount.set(0);
    sendAmounts(0, 0);
    assertThat(bodyCallCount).hasValue(0);
    assertThat(harness.getResultJson()).isEqualTo(Integer.toString(childCount * resultChars));
  }

  @Test
  void decodingErrorInASkippedScopeRecursAndLeavesOneDeadLetter() {
    harness.run(
        (context, unused) -> {
          Received<Integer> event = context.waitFor(AMOUNT);
          boolean inside = context.scope("check", Boolean.class, () -> canDecode(event));
          return List.of(inside, canDecode(event), context.waitFor(AMOUNT).payload());
        });
    harness.send(AMOUNT, "text");
    sendAmounts(1);
    assertThat(harness.getResultJson()).isEqualTo("[false,false,1]");
    assertThat(harness.describe().getDeadLetterCount()).isEqualTo(1);
  }

  private static boolean canDecode(Received<Integer> event) {
    try {
      return event.payload() != null;
    } catch (PayloadDecodeException e) {
      return false;
    }
  }

  @Test
  void versionInAnEarlierIterationKeepsCodeWithoutItAway() {
    Workflow<Integer, Integer> oldCode = (context, unused) -> sumAmounts(context, amount -> {});
    Workflow<Integer, Integer> newCode =
        (context, unused) ->
            sumAmounts(
                context,
                amount -> {
                  if (context.getVersion("booking", 1) == 1) {
                    recordKey(context, "book");
                  }
                });
    harness.run(oldCode);
    sendAmounts(1, 2);
    harness.deploy(newCode);
    sendAmounts(3, 4, 5, 6);
    assertThat(harness.getLastTask().getHistoryCount()).isEqualTo(6);
    harness.deploy(oldCode);
    sendAmounts(0);
    assertThat(harness.describe().getFailure().getMessage()).contains("version marker \"booking\"");
    harness.deploy(newCode);
    harness.resume();
    assertThat(harness.getResultJson()).isEqualTo("21");
    assertThat(keys).hasSize(5).doesNotHaveDuplicates();
  }

  /** A large state leaves the iterations unrecorded, so that each task replays them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10_000})
  void liveLoopTakesAChangeFromItsNextIteration(int stateLength) {
    harness.run(createVersionedLoop(stateLength, context -> 0));
    sendAmounts(1, 2);
    harness.deploy(createVersionedLoop(stateLength, context -> context.getVersion("booking", 1)));
    sendAmounts(3, 4, 5, 0);

    assertThat(harness.getResultJson()).isEqualTo("\"00 00 00 11 11 11\"");
  }

  /** Returns each iteration's versions: the one in a scope before a wait, and the one after it. */
  private static Workflow<Integer, String> createVersionedLoop(
      int stateLength, ToIntFunction<WorkflowContext> versionReader) {
    return (context, unused) ->
        context
            .loop(
                "versions",
                String.class,
                " ".repeat(stateLength),
                versions -> {
                  int[] outcome =
                      context.scope(
                          "read",
                          int[].class,
                          () ->
                              new int[] {
                                versionReader.applyAsInt(context), context.waitFor(AMOUNT).payload()
                              });
                  context.step("separate", step -> {});
                  String next = versions + " " + outcome[0] + versionReader.applyAsInt(context);
                  return outcome[1] == 0 ? Loop.exit(next) : Loop.next(next);
                })
            .strip();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rewrittenLoopWithManyStepNamesKeepsTheKeyOfARetriedStep(boolean dropsKeyContexts) {
    harness.update(node -> node.dropsKeyContexts = dropsKeyContexts);
    assertRewrittenLoopKeepsKey(
        () -> {
          throw new IllegalStateException("unavailable");
        });
  }

  /** An error fails the task and records no attempt, like the loss of a worker. */
  @Test
  void rewrittenLoopWithManyStepNamesKeepsTheKeyOfAnUnrecordedAttempt() {
    assertRewrittenLoopKeepsKey(
        () -> {
          throw new LinkageError("crashed");
        });
  }

  @Test
  void rewrittenLoopKeepsTheKeyOfAnUnrecordedAttemptOfAnEarlierSdk() {
    harness.update(
        node -> {
          node.dropsKeyContexts = true;
          node.reportsEarlierBuilds = true;
        });
    var retriedKeys = new CopyOnWriteArrayList<String>();
    BiConsumer<WorkflowContext, Integer> book =
        createBooking(
            retriedKeys,
            () -> {
              throw new LinkageError("crashed");
            });
    runJavaLoop(book);
    var rewritten =
        WorkflowDefinition.of(WorkerHarness.WORKFLOW, Integer.class, createRecordedLoop(book));

    harness.deployAll(rewritten);
    harness.advanceTime(Duration.ofMillis(1_500));
    assertThat(harness.describe().getFailure().getMessage()).contains("LOOPS_ADDED");
    assertThat(retriedKeys).hasSize(1);

    harness.deployAll(rewritten.withAssumption(ReplayAssumption.LOOPS_ADDED, runId -> true));
    harness.resume();
    assertThat(retriedKeys).containsExactly(retriedKeys.getFirst(), retriedKeys.getFirst());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rewrittenLoopWithScopesAndManyStepNamesRepeatsNoKey(boolean dropsKeyContexts) {
    harness.update(node -> node.dropsKeyContexts = dropsKeyContexts);
    BiConsumer<WorkflowContext, Integer> book =
        (context, amount) ->
            context.scope(
                "book",
                Integer.class,
                () -> {
                  recordKey(context, "book-" + amount);
                  return 0;
                });
    harness.run(
        (context, unused) -> {
          while (true) {
            book.accept(context, context.waitFor(AMOUNT).payload());
          }
        });
    for (int amount = 1; amount <= 70; amount++) {
      sendAmounts(amount);
    }
    harness.deploy(
        (context, unused) -> sumAmounts(context, amount -> book.accept(context, amount)));

    sendAmounts(3, 70);

    assertThat(keys).hasSize(72).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alternatingBuildsOfARewrittenLoopRepeatNoKey(boolean dropsKeyContexts) {
    harness.update(node -> node.dropsKeyContexts = dropsKeyContexts);
    BiConsumer<WorkflowContext, Integer> book =
        (context, amount) -> {
          recordKey(context, "charge");
          context.waitFor(AMOUNT);
          context.scope("book", () -> recordKey(context, "book-" + amount));
        };
    Workflow<Integer, Object> javaLoop =
        (context, unused) -> {
          while (true) {
            book.accept(context, context.waitFor(AMOUNT).payload());
          }
        };
    harness.run(javaLoop);
    for (int amount = 1; amount <= 70; amount++) {
      sendAmounts(amount, amount);
    }

    for (int turn = 0; turn < 2; turn++) {
      harness.deploy(
          (context, unused) -> sumAmounts(context, amount -> book.accept(context, amount)));
      sendAmounts(1);
      harness.deploy(javaLoop);
      sendAmounts(1);
    }

    assertThat(keys).hasSize(144).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldBuildRepeatsNoKeyAfterAScopeOfARewrittenLoop(boolean dropsKeyContexts) {
    harness.update(node -> node.dropsKeyContexts = dropsKeyContexts);
    BiConsumer<WorkflowContext, Integer> book =
        (context, amount) -> {
          recordKey(context, "charge");
          context.scope("book", () -> recordKey(context, "book-" + amount));
          context.waitFor(AMOUNT);
        };
    Workflow<Integer, Object> javaLoop =
        (context, unused) -> {
          while (true) {
            book.accept(context, context.waitFor(AMOUNT).payload());
          }
        };
    harness.run(javaLoop);
    for (int amount = 1; amount <= 70; amount++) {
      sendAmounts(amount, amount);
    }

    harness.deploy(
        (context, unused) -> sumAmounts(context, amount -> book.accept(context, amount)));
    sendAmounts(71);
    harness.deploy(javaLoop);
    sendAmounts(71, 72);

    assertThat(keys).hasSize(144).doesNotHaveDuplicates();
  }

  private static BiConsumer<WorkflowContext, Integer> createBooking(
      List<String> retriedKeys, Runnable failingAttempt) {
    return (context, index) ->
        context.step(
            "book-" + index,
            step -> {
              if (index == 70 && retriedKeys.add(step.idempotencyKey())) {
                failingAttempt.run();
              }
            });
  }

  private void runJavaLoop(BiConsumer<WorkflowContext, Integer> book) {
    harness.run(
        (context, unused) -> {
          for (int index = 0; ; index++) {
            book.accept(context, index);
          }
        });
  }

  private static Workflow<Integer, Integer> createRecordedLoop(
      BiConsumer<WorkflowContext, Integer> book) {
    return (context, unused) ->
        context.loop(
            "book",
            Integer.class,
            0,
            index -> {
              book.accept(context, index);
              return Loop.next(index + 1);
            });
  }

  private void assertRewrittenLoopKeepsKey(Runnable failingAttempt) {
    var retriedKeys = new CopyOnWriteArrayList<String>();
    BiConsumer<WorkflowContext, Integer> book = createBooking(retriedKeys, failingAttempt);
    runJavaLoop(book);
    harness.deploy(createRecordedLoop(book));
    harness.advanceTime(Duration.ofMillis(1_500));

    assertThat(retriedKeys).containsExactly(retriedKeys.getFirst(), retriedKeys.getFirst());
  }

  @Test
  void takesOverTheHistoryOfAnOrdinaryLoop() {
    harness.run(
        (context, unused) -> {
          while (true) {
            context.waitFor(AMOUNT);
            recordKey(context, "book");
          }
        });
    sendAmounts(1, 2);
    harness.deploy((context, unused) -> sumAmounts(context, amount -> recordKey(context, "book")));
    sendAmounts(3, 0);
    assertThat(harness.getLastTask().getHistoryCount()).isEqualTo(2);
    assertThat(harness.getResultJson()).isEqualTo("6");
    assertThat(keys).hasSize(4).doesNotHaveDuplicates();
  }

  @Test
  void manyStepNamesKeepRecordsSmallAndKeysDistinct() {
    harness.run(
        (context, unused) -> sumAmounts(context, amount -> recordKey(context, "book-" + amount)));
    for (int index = 0; index < 200; index++) {
      sendAmounts(1 + index % 100);
    }
    assertThat(harness.getLastTask().getSerializedSize()).isLessThan(400);
    assertThat(keys).hasSize(200).doesNotHaveDuplicates();
  }

  @Test
  void recordsALargeStateLessOften() {
    harness.run(
        (context, unused) ->
            context
                .loop(
                    "append",
                    String.class,
                    "x".repeat(10_000),
                    text ->
                        context.waitFor(TEXT).payload().isEmpty()
                            ? Loop.exit(text)
                            : Loop.next(text + "y"))
                .length());
    for (int index = 0; index < 20; index++) {
      harness.send(TEXT, "z".repeat(1000));
    }
    assertThat(harness.readHistory()).filteredOn(entry -> entry.hasMarker()).hasSize(2);
    harness.send(TEXT, "");
    assertThat(harness.getResultJson()).isEqualTo("10020");
  }

  @Test
  void parksTheRunIfTheStateExceedsThePayloadLimit() {
    harness.run(
        (context, unused) -> context.scope("large", String.class, () -> "x".repeat(1 << 20)));
    assertThat(harness.describe().getStatus()).isEqualTo(RunStatus.RUN_STATUS_PARKED);
    assertThat(harness.describe().getFailure().getMessage())
        .contains("the result of scope \"large\" cannot be recorded", "the limit is 1048576");
  }

  @Test
  void readsPagesAcrossSkippedAndReplayedScopes() {
    harness.setLimits(16, 1 << 24, 0);
    harness.run(
        (context, unused) -> {
          int length = 0;
          for (int index = 0; index < 300; index++) {
            length +=
                context
                    .scope("text", String.class, () -> context.randomUuid().toString().repeat(250))
                    .length();
          }
          return length + sumAmounts(context, amount -> {});
        });
    sendAmounts(1, 2, 0);
    assertThat(harness.getLastTask().getSkippedBoundsCount()).isEqualTo(2 * 256);
    assertThat(harness.getResultJson()).isEqualTo("2700003");
  }
}
