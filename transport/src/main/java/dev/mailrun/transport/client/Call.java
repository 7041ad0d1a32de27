package dev.mailrun.transport.client;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.Response;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.protocol.Slots;
import java.util.function.Consumer;

/** A command or a query together with its callback. */
sealed interface Call {
  int computeSlot();

  int getByteCount();

  Request.Builder createRequest();

  /** Passes the final response to the callback, as UNKNOWN if it leaves a doubt open. */
  void complete(Response response, boolean inDoubt);

  /** A state change. */
  record OfCommand(Command command, Consumer<CommandResult> callback) implements Call {
    @Override
    public int computeSlot() {
      return Slots.computeSlot(command.getRunId());
    }

    @Override
    public int getByteCount() {
      return command.getSerializedSize();
    }

    @Override
    public Request.Builder createRequest() {
      return Request.newBuilder().setCommand(command);
    }

    @Override
    public void complete(Response response, boolean inDoubt) {
      CommandResult result = response.getResult();
      if (inDoubt && !Idempotency.settlesEarlierAttempt(command, result.getCode())) {
        String lastResult = result.getCode().name().replace("RESULT_CODE_", "");
        result =
            Results.create(
                ResultCode.RESULT_CODE_UNKNOWN,
                "An attempt may have been applied. The last result was %s. %s"
                    .formatted(lastResult, result.getMessage())
                    .strip());
      }
      callback.accept(result);
    }
  }

  /** A read. It changes nothing, so doubt does not affect its result. */
  record OfQuery(Query query, Consumer<QueryResult> callback) implements Call {
    @Override
    public int computeSlot() {
      return switch (query.getKindCase()) {
        case LIST_RUNS -> query.getListRuns().getCursor().getSlot();
        case LIST_DEAD_LETTERS -> query.getListDeadLetters().getCursor().getSlot();
        default -> Slots.computeSlot(query.getRunId());
      };
    }

    @Override
    public int getByteCount() {
      return query.getSerializedSize();
    }

    @Override
    public Request.Builder createRequest() {
      return Request.newBuilder().setQuery(query);
    }

    @Override
    public void complete(Response response, boolean inDoubt) {
      callback.accept(
          response.hasQueryResult()
              ? response.getQueryResult()
              : QueryResult.newBuilder()
                  .setCode(response.getResult().getCode())
                  .setMessage(response.getResult().getMessage())
                  .build());
    }
  }
}
