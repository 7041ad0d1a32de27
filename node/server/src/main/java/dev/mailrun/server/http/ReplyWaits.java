package dev.mailrun.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Queries;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ReplyState;
import dev.mailrun.protocol.ResultCode;
import java.io.IOException;
import java.util.function.Function;

/** Delays the answer to a send with {@code replyWaitMs} until the handler has replied. */
final class ReplyWaits {
  static final String PARAMETER = "replyWaitMs";

  private static final QueryResult PENDING =
      QueryResult.newBuilder().setReplyState(ReplyState.REPLY_STATE_PENDING).build();

  private ReplyWaits() {}

  /** A route that lacks the parameter, such as that of webhooks, ignores it. */
  static boolean isRequested(Exchange exchange) {
    return exchange.getQueryParameter(PARAMETER) != null
        && exchange.getRoute().queryParameters().contains(PARAMETER);
  }

  /**
   * Answers a send that has stored an event, with the response that {@code describeSend} creates
   * from the fields of the reply. The event is durable, so a wait that fails leaves the reply
   * pending and is no error.
   */
  static void answerSend(
      RunAccess runs,
      Exchange exchange,
      CommandResult result,
      Function<Json.FieldWriter, Response> describeSend) {
    if (!result.hasReplyAddress()) {
      exchange.respond(
          describeSend.apply(json -> writeReply(json, Queries.describeUnaddressedReply(result))));
      return;
    }
    Query query =
        Queries.createReplyQuery(result.getReplyAddress(), exchange.getWaitMillis(PARAMETER));
    exchange.setCancellation(
        runs.query(
            exchange,
            query,
            exchange.guard(
                answer -> {
                  boolean isUsable =
                      answer.getCode() == ResultCode.RESULT_CODE_OK
                          && exchange.tryReserveBytes(answer.getReply().getSerializedSize());
                  exchange.respond(
                      describeSend.apply(json -> writeReply(json, isUsable ? answer : PENDING)));
                })));
  }

  static void writeReply(JsonGenerator json, QueryResult result) throws IOException {
    Json.writeEnum(json, "replyState", result.getReplyState(), "REPLY_STATE_");
    Payloads.writePayload(json, "reply", result.getReply());
  }
}
