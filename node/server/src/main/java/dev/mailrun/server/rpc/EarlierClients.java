package dev.mailrun.server.rpc;

import dev.mailrun.protocol.HistoryEntry;
import dev.mailrun.protocol.LoopState;
import dev.mailrun.protocol.MailboxEvent;
import dev.mailrun.protocol.Payload;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.RunDescription;
import java.util.List;
import java.util.stream.Stream;

/** Keeps a payload with {@code needs_current_codec} from the clients that ignore that mark. */
final class EarlierClients {
  private static final QueryResult REFUSAL =
      QueryResult.newBuilder()
          .setCode(ResultCode.RESULT_CODE_INVALID_ARGUMENT)
          .setMessage(
              "The run has a value that a client of 0.3.0 would read as another one; upgrade this client")
          .build();

  private EarlierClients() {}

  /** Returns {@code result}, or a refusal if it has such a payload. */
  static QueryResult checkResult(QueryResult result) {
    RunDescription run = result.getRun();
    boolean needsCurrentCodec =
        Stream.of(
                Stream.of(run.getInput(), run.getResult(), run.getCustomStatus()),
                run.getLoopsList().stream().map(LoopState::getState),
                listPayloads(result.getEventsList()),
                result.getHistoryList().stream().flatMap(EarlierClients::listPayloads))
            .flatMap(payloads -> payloads)
            .anyMatch(Payload::getNeedsCurrentCodec);
    return needsCurrentCodec ? REFUSAL : result;
  }

  private static Stream<Payload> listPayloads(HistoryEntry entry) {
    return switch (entry.getKindCase()) {
      case WAIT -> listPayloads(entry.getWait().getEventsList());
      case CLOSE_MAILBOX -> listPayloads(entry.getCloseMailbox().getEventsList());
      default -> Stream.of(entry.getStep().getResult(), entry.getMarker().getScope().getValue());
    };
  }

  private static Stream<Payload> listPayloads(List<MailboxEvent> events) {
    return events.stream().map(MailboxEvent::getPayload);
  }
}
