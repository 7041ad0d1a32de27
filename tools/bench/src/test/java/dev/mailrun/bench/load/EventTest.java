package dev.mailrun.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.bench.model.Findings;
import dev.mailrun.examples.ShipmentWorkflow;
import dev.mailrun.sdk.ErrorCode;
import dev.mailrun.sdk.RunState;
import dev.mailrun.sdk.SendResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class EventTest implements Event.Owner {
  private static final SendResult ACCEPTED = new SendResult.Accepted(1);
  private static final SendResult DUPLICATE = new SendResult.Duplicate(1, false, RunState.RUNNING);
  private static final SendResult CLOSED = new SendResult.Refused(ErrorCode.RUN_CLOSED, "");
  private static final SendResult OVERLOADED = new SendResult.Refused(ErrorCode.OVERLOADED, "");

  private final Findings findings = new Findings();
  private final List<Object> notifications = new ArrayList<>();
  private final Event event =
      new Event(
          new Event.Content("run", ShipmentWorkflow.PAYMENT, "evt", new byte[0]),
          0,
          this,
          findings);

  @Override
  public void onStored(Event source, long sequence) {
    notifications.add(sequence);
  }

  @Override
  public void onRefused(Event source, ErrorCode code) {
    notifications.add(code);
  }

  private void answerConcurrentSends(List<SendResult> answers) {
    answers.forEach(_ -> event.beginSend());
    answers.forEach(answer -> assertThat(event.recordAnswer(answer, false)).isTrue());
  }

  static Stream<List<SendResult>> listConsistentAnswers() {
    return Stream.of(
        List.of(ACCEPTED, DUPLICATE),
        List.of(DUPLICATE, ACCEPTED),
        List.of(OVERLOADED, ACCEPTED),
        List.of(ACCEPTED, OVERLOADED));
  }

  static Stream<List<SendResult>> listContradictoryAnswers() {
    return Stream.of(
        List.of(ACCEPTED, ACCEPTED),
        List.of(ACCEPTED, new SendResult.Duplicate(2, false, RunState.RUNNING)),
        List.of(ACCEPTED, new SendResult.Duplicate(1, true, RunState.RUNNING)),
        List.of(new SendResult.Accepted(0)),
        List.of(ACCEPTED, CLOSED),
        List.of(CLOSED, ACCEPTED));
  }

  @ParameterizedTest
  @MethodSource("listConsistentAnswers")
  void reportsAStoredEventOnce(List<SendResult> answers) {
    answerConcurrentSends(answers);
    assertThat(notifications).containsExactly(1L);
    assertThat(findings.getWrongAnswerCount()).isZero();
  }

  @ParameterizedTest
  @MethodSource("listContradictoryAnswers")
  void findsContradictoryAnswers(List<SendResult> answers) {
    answerConcurrentSends(answers);
    assertThat(findings.getWrongAnswerCount()).isEqualTo(1);
  }

  @Test
  void findsAnAcceptanceOfASendThatBeganAfterADuplicate() {
    answerConcurrentSends(List.of(DUPLICATE));
    event.beginSend();
    event.recordAnswer(ACCEPTED, true);
    assertThat(findings.getWrongAnswerCount()).isEqualTo(1);
  }

  @Test
  void reportsTheFinalRefusalAfterTheLastAnswer() {
    answerConcurrentSends(List.of(CLOSED, OVERLOADED));
    assertThat(notifications).containsExactly(ErrorCode.RUN_CLOSED);
    assertThat(event.isAbandoned()).isTrue();
  }

  @Test
  void repeatsASendUntilItsDoubtIsSettled() {
    event.beginSend();
    assertThat(event.recordAnswer(null, false)).isFalse();
    assertThat(event.recordAnswer(OVERLOADED, false)).isFalse();
    assertThat(event.recordAnswer(DUPLICATE, false)).isTrue();
    assertThat(notifications).containsExactly(1L);
  }
}
