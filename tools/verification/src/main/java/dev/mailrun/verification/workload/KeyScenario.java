package dev.mailrun.verification.workload;

import dev.mailrun.protocol.Keys;
import dev.mailrun.sdk.EventInfo;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.MailrunClient;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.workflow.KeyInUseException;
import dev.mailrun.sdk.workflow.WaitOptions;
import dev.mailrun.sdk.workflow.WorkflowContext;
import dev.mailrun.verification.trace.KeyObservation;
import dev.mailrun.verification.trace.KeyReadBack;
import dev.mailrun.verification.trace.KeyScript;
import dev.mailrun.verification.trace.KeySend;
import dev.mailrun.verification.trace.TraceRecord;
import dev.mailrun.verification.trace.TraceWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Passes one key between holders and subscribers, while events are sent to it and repeated through
 * all endpoints. A last holder takes what is buffered.
 */
final class KeyScenario {
  static final String WORKFLOW = "verify-key-member";
  static final List<EventKey<byte[]>> EVENTS =
      List.of(Events.createKey("payment"), Events.createKey("scan"));

  private static final int MEMBER_COUNT = 4;
  private static final int EVENT_COUNT = 16;
  private static final int SPREAD_MILLIS = 1_500;
  private static final Duration CLAIM_RETRY_DELAY = Duration.ofMillis(300);

  private KeyScenario() {}

  /** The run ID of {@code driver} is the key. */
  static void run(RunDriver driver) throws InterruptedException {
    var random = ThreadLocalRandom.current();
    boolean prefersSubscriptions = random.nextBoolean();
    try (var tasks = new TaskGroup(MEMBER_COUNT + 3 * EVENT_COUNT)) {
      for (int index = 0; index < MEMBER_COUNT; index++) {
        String runId = formatRunId(driver.runId(), index);
        KeyScript script =
            KeyScript.newBuilder()
                .setKey(driver.runId())
                .setSubscribes(prefersSubscriptions != (random.nextInt(6) == 0))
                .setDurationMs(random.nextInt(600))
                .setReleases(random.nextBoolean())
                .setClosesPayments(random.nextInt(4) == 0)
                .build();
        startAfter(
            tasks, random.nextInt(SPREAD_MILLIS), () -> driver.startKeyMember(runId, script));
      }
      for (int index = 0; index < EVENT_COUNT; index++) {
        KeySend send =
            KeySend.newBuilder()
                .setName(EVENTS.get(random.nextInt(EVENTS.size())).name())
                .setReferenceId("event-" + index)
                .setBuffer(random.nextBoolean())
                .build();
        int delayMillis = random.nextInt(SPREAD_MILLIS);
        // The same instant, and long enough afterwards for the key to have passed on.
        for (int extraMillis : List.of(0, 0, random.nextInt(2 * SPREAD_MILLIS))) {
          startAfter(
              tasks,
              delayMillis + extraMillis,
              () -> driver.sendToKey(driver.pickEndpoint(0.5), send));
        }
      }
    }
    driver.startKeyMember(
        formatRunId(driver.runId(), MEMBER_COUNT),
        KeyScript.newBuilder().setKey(driver.runId()).build());
  }

  private static void startAfter(TaskGroup tasks, int delayMillis, Task task)
      throws InterruptedException {
    tasks.startTask(
        () -> {
          Thread.sleep(delayMillis);
          task.run();
        });
  }

  private static String formatRunId(String key, int index) {
    return key + "/" + index;
  }

  /** The handler of the members. */
  static boolean useKey(WorkflowContext context, KeyScript script, TraceWriter trace) {
    if (script.getClosesPayments()) {
      context.waitFor(EVENTS.getFirst(), WaitOptions.timeout(Duration.ZERO).closeOnTimeout());
    }
    var observation =
        KeyObservation.newBuilder().setRunId(context.runId()).setSubscribes(script.getSubscribes());
    Consumer<KeyObservation.Point> recorder =
        point ->
            trace.append(
                TraceRecord.newBuilder()
                    .setRunId(script.getKey())
                    .setKeyObservation(observation.setPoint(point)));
    while (!tryJoin(context, script, recorder)) {
      observation.setTryNumber(observation.getTryNumber() + 1);
      context.sleep(CLAIM_RETRY_DELAY);
    }
    context.sleep(Duration.ofMillis(script.getDurationMs()));
    recorder.accept(KeyObservation.Point.POINT_LEAVING);
    if (script.getReleases()) {
      context.releaseKey(script.getKey());
      recorder.accept(KeyObservation.Point.POINT_RELEASED);
    }
    return true;
  }

  private static boolean tryJoin(
      WorkflowContext context, KeyScript script, Consumer<KeyObservation.Point> recorder) {
    recorder.accept(KeyObservation.Point.POINT_CALLED);
    try {
      if (script.getSubscribes()) {
        context.subscribe(script.getKey());
      } else {
        context.claimKey(script.getKey());
      }
    } catch (KeyInUseException _) {
      recorder.accept(KeyObservation.Point.POINT_REFUSED);
      return false;
    }
    recorder.accept(KeyObservation.Point.POINT_JOINED);
    return true;
  }

  /** Reads the mailboxes of the members of {@code key}, and its dead letters. */
  static KeyReadBack readBack(MailrunClient client, String key) {
    List<String> runIds =
        IntStream.rangeClosed(0, MEMBER_COUNT).mapToObj(index -> formatRunId(key, index)).toList();
    boolean isSettled =
        runIds.stream()
                .allMatch(
                    runId ->
                        client
                            .describe(runId)
                            .filter(run -> run.state() == RunState.COMPLETED)
                            .isPresent())
            && client.describeKey(key).isEmpty();
    KeyReadBack.Builder readBack = KeyReadBack.newBuilder().setIsSettled(isSettled);
    if (isSettled) {
      for (String runId : runIds) {
        readBack
            .addMailboxesBuilder()
            .setRunId(runId)
            .addAllReferenceIds(client.listEvents(runId).map(EventInfo::referenceId).toList());
      }
      for (EventInfo letter : client.listEvents(Keys.formatRecordId(key)).toList()) {
        readBack
            .addDeadLettersBuilder()
            .setReferenceId(letter.referenceId())
            .setRefusedByRunId(letter.deadLetter().orElseThrow().refusedByRunId().orElse(""));
      }
    }
    return readBack.build();
  }
}
