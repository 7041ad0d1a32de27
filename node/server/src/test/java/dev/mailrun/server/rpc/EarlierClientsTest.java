package dev.mailrun.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.QueryResult;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

final class EarlierClientsTest {
  private static final List<Function<QueryResult.Builder, Payload.Builder>> PAYLOAD_FIELDS =
      List.of(
          result -> result.getRunBuilder().getInputBuilder(),
          result -> result.getRunBuilder().getResultBuilder(),
          result -> result.getRunBuilder().getCustomStatusBuilder(),
          result -> result.getRunBuilder().addLoopsBuilder().getStateBuilder(),
          result -> result.addEventsBuilder().getPayloadBuilder(),
          result -> result.addHistoryBuilder().getStepBuilder().getResultBuilder(),
          result ->
              result.addHistoryBuilder().getMarkerBuilder().getScopeBuilder().getValueBuilder(),
          result ->
              result.addHistoryBuilder().getWaitBuilder().addEventsBuilder().getPayloadBuilder(),
          result ->
              result
                  .addHistoryBuilder()
                  .getCloseMailboxBuilder()
                  .addEventsBuilder()
                  .getPayloadBuilder());

  @Test
  void resultIsRefusedOnlyIfAPayloadNeedsTheCurrentCodec() {
    for (var field : PAYLOAD_FIELDS) {
      var result = QueryResult.newBuilder();
      Payload.Builder payload = field.apply(result);
      assertThat(EarlierClients.checkResult(result.build())).isEqualTo(result.build());

      payload.setNeedsCurrentCodec(true);

      assertThat(EarlierClients.checkResult(result.build()).getMessage())
          .contains("upgrade this client");
    }
  }
}
