package dev.mailrun.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
import dev.mailrun.protocol.WaitEntry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.util.StdConverter;

/** A client reads the values of runs that an SDK of 0.3.0 has written. */
final class EarlierResultTest {
  private static final Payload AMOUNT =
      Payload.newBuilder().setData(ByteString.copyFromUtf8("{\"amount\":12}")).build();

  static final class EurosToCents extends StdConverter<Long, Long> {
    @Override
    public Long convert(Long euros) {
      return euros * 100;
    }
  }

  record Charge(@JsonDeserialize(converter = EurosToCents.class) Long amount) {}

  @ParameterizedTest
  @CsvSource({"3, 12", "4, 1200"})
  void resultIsDecodedByTheRulesThatWroteIt(int codecVersion, long expectedAmount) {
    RunInfo run =
        describeRun(
            RunDescription.newBuilder()
                .setResult(AMOUNT)
                .setCodec(CodecRecord.newBuilder().setVersion(codecVersion)));

    assertThat(run.result().orElseThrow().decode(Charge.class))
        .isEqualTo(new Charge(expectedAmount));
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 0, 12", "3, 0, 0, 12", "4, 3, 0, 12", "4, 3, 4, 1200", "4, 0, 0, 1200"})
  void stepResultAndLoopStateAreDecodedByTheRulesThatWroteThem(
      int version, int earlierVersion, int mark, long expectedAmount) {
    var run = RunDescription.newBuilder();
    run.getCodecBuilder().setVersion(version).setEarlierVersion(earlierVersion);
    run.addLoopsBuilder().setState(AMOUNT).setCodecVersion(mark);
    var page = QueryResult.newBuilder().setRun(run);
    page.addHistoryBuilder().getStepBuilder().setResult(AMOUNT).setCodecVersion(mark);
    page.addHistoryBuilder()
        .getMarkerBuilder()
        .getScopeBuilder()
        .setValue(AMOUNT)
        .setCodecVersion(mark);

    List<HistoryItem> items = HistoryItem.fromPage(page.build());

    assertThat(
            List.of(
                ((HistoryItem.StepAttempt) items.get(0).operation()).result().orElseThrow(),
                ((HistoryItem.ScopeEnd) items.get(1).operation()).value().orElseThrow(),
                describeRun(run).loops().getFirst().state()))
        .extracting(value -> value.decode(Charge.class))
        .containsOnly(new Charge(expectedAmount));
  }

  @Test
  void historyEventWithTwoMeaningsIsRefusedIfItPrecedesVersion4() {
    var page = QueryResult.newBuilder().setUnmarkedEventCount(1);
    WaitEntry.Builder wait = page.addHistoryBuilder().getWaitBuilder();
    wait.addEventsBuilder().setSequence(1).setPayload(AMOUNT);
    wait.addEventsBuilder().setSequence(2).setPayload(AMOUNT);

    List<EventInfo> events =
        ((HistoryItem.Wait)
                HistoryItem.fromPage(UnmarkedPayloads.markPayloads(page.build()))
                    .getFirst()
                    .operation())
            .events();

    assertThatThrownBy(() -> events.get(0).payload().orElseThrow().decode(Charge.class))
        .hasMessageContaining("its sender is unknown");
    assertThat(events.get(1).payload().orElseThrow().decode(Charge.class))
        .isEqualTo(new Charge(1200L));
  }

  @Test
  void inputAndEventOfAPartitionAtVersion3HaveAnUnknownSender() {
    var result = QueryResult.newBuilder();
    result.getRunBuilder().setInput(AMOUNT);
    result.addEventsBuilder().setSequence(7).setPayload(AMOUNT);

    QueryResult marked = UnmarkedPayloads.markPayloads(result.build());

    assertThat(List.of(marked.getRun().getInput(), marked.getEvents(0).getPayload()))
        .allMatch(Payload::getCodecUnknown);
  }

  @Test
  void inputWithTwoMeaningsIsRefused() {
    RunInfo run =
        describeRun(RunDescription.newBuilder().setInput(AMOUNT.toBuilder().setCodecUnknown(true)));

    assertThatThrownBy(() -> run.input().orElseThrow().decode(Charge.class))
        .isInstanceOf(PayloadDecodeException.class)
        .hasMessageContaining("its sender is unknown");
  }

  private static RunInfo describeRun(RunDescription.Builder run) {
    return RunInfo.fromProto(run.setStatus(RunStatus.RUN_STATUS_COMPLETED).build());
  }
}
