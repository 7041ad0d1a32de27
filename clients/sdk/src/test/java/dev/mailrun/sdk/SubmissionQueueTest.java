package dev.mailrun.sdk;

import static dev.mailrun.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.SendEvent;
import dev.mailrun.transport.ManualEventLoop;
import dev.mailrun.transport.client.SendOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SubmissionQueueTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final SendOrder order = new SendOrder();
  private final SubmissionQueue queue = new SubmissionQueue(loop, order);
  private final List<String> executedNames = new ArrayList<>();

  @BeforeEach
  void fillQueue() {
    for (int count = 0; count < SubmissionQueue.MAX_QUEUED_COUNT; count++) {
      queue.offerCall(Command.getDefaultInstance(), () -> executedNames.add("call"));
    }
  }

  @Test
  void backlogDelaysOtherWorkOfTheLoopByOneBatch() {
    loop.execute(() -> executedNames.add("poll"));
    queue.close(() -> executedNames.add("close"));
    loop.advance(0);

    assertThat(executedNames.indexOf("poll")).isEqualTo(SubmissionQueue.MAX_BATCH_SIZE);
    assertThat(executedNames.indexOf("close")).isEqualTo(SubmissionQueue.MAX_QUEUED_COUNT + 1);
  }

  @Test
  void sendDoesNotOvertakeOneThatTheFullQueueRefused() {
    assertThat(offerSend("first")).isNotNull();
    loop.advance(0);

    assertThat(offerSend("second"))
        .extracting(CommandResult::getCode)
        .isEqualTo(RESULT_CODE_OVERLOADED);
    assertThat(offerSend("first")).isNull();
    assertThat(offerSend("second")).isNull();
    loop.advance(0);
    assertThat(executedNames).endsWith("call", "first", "second");
  }

  @Test
  void repetitionStartsAtASendThatFailedOnTheLoopBeforeTheQueueRefusedTheNext() {
    var refusal = CommandResult.newBuilder().setCode(RESULT_CODE_OVERLOADED).build();
    SendOrder.Ticket first = order.registerSend(createSend("first"), true, 0);
    assertThat(offerSend("second")).isNotNull();
    order.recordImmediateFailure(first, refusal);
    loop.advance(0);

    offerSend("first");
    offerSend("second");
    loop.advance(0);

    assertThat(executedNames).endsWith("call", "first", "second");
  }

  @Test
  void failureBlocksNewSendsHoweverLateTheyAreCalled() {
    assertThat(offerSend("first")).isNotNull();

    for (String referenceId : List.of("second", "third")) {
      loop.advance(SECONDS.toNanos(3_600));
      assertThat(offerSend(referenceId)).isNotNull();
    }
    assertThat(offerSend("first")).isNull();
  }

  @Test
  void largeRequestsFillTheQueueUntilTheLoopTakesThem() {
    loop.advance(0);
    Command large = createSend("x".repeat(SubmissionQueue.MAX_QUEUED_BYTES / 128));
    for (int count = 0; count < 128; count++) {
      assertThat(queue.offerCall(large, () -> {})).isNull();
    }

    assertThat(queue.offerCall(large, () -> {})).isNotNull();
    loop.advance(0);
    assertThat(queue.offerCall(large, () -> {})).isNull();
  }

  private @Nullable CommandResult offerSend(String referenceId) {
    return queue
        .offerSend(createSend(referenceId), true, ticket -> executedNames.add(referenceId))
        .refusal();
  }

  private static Command createSend(String referenceId) {
    var send = SendEvent.newBuilder().setReferenceId(referenceId);
    return Command.newBuilder().setRunId("run").setSend(send).build();
  }
}
