package dev.mailrun.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mailrun.protocol.CodecRecord;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.RunDescription;
import dev.mailrun.protocol.RunStatus;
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
