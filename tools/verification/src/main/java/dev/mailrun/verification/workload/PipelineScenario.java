package dev.mailrun.verification.workload;

import static dev.mailrun.verification.workload.Scripts.CLOSE_MAILBOX;
import static dev.mailrun.verification.workload.Scripts.createScript;
import static dev.mailrun.verification.workload.Scripts.waitForever;

import dev.mailrun.verification.trace.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** One client sends to a run without waiting for answers, as a consumer of a log does. */
final class PipelineScenario {
  private static final int SEND_COUNT = 200;
  private static final int BURST_SIZE = 5;
  private static final long BURST_INTERVAL_MILLIS = 50;
  private static final int MAX_PASS_COUNT = 600;
  private static final long RETRY_DELAY_MILLIS = 200;

  private PipelineScenario() {}

  /** After a failure, it repeats from the first send without a definite answer. */
  static void run(RunDriver run) throws InterruptedException {
    run.startRun(createScript(waitForever("a"), waitForever("end"), CLOSE_MAILBOX));
    int answeredCount = sendUntilFailure(run, 0);
    for (int pass = 1; pass < MAX_PASS_COUNT && answeredCount < SEND_COUNT; pass++) {
      Thread.sleep(RETRY_DELAY_MILLIS);
      answeredCount = sendUntilFailure(run, answeredCount);
    }
    run.sendEvent(run.sdk(), "end", "end");
  }

  /** Returns the index of the first send without a definite answer. */
  private static int sendUntilFailure(RunDriver run, int firstIndex) throws InterruptedException {
    var failed = new AtomicBoolean();
    List<CompletableFuture<Answer>> sends = new ArrayList<>();
    for (int index = firstIndex; index < SEND_COUNT && !failed.get(); index++) {
      sends.add(
          run.sendPipelinedEvent("a", index + 1)
              .whenComplete(
                  (answer, _) -> failed.compareAndSet(false, !RunDriver.isDefinite(answer))));
      if (sends.size() % BURST_SIZE == 0) {
        Thread.sleep(BURST_INTERVAL_MILLIS);
      }
    }
    List<Answer> answers = sends.stream().map(CompletableFuture::join).toList();
    return firstIndex + (int) answers.stream().takeWhile(RunDriver::isDefinite).count();
  }
}
