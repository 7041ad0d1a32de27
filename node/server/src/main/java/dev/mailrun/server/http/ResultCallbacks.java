package dev.mailrun.server.http;

import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import java.util.function.Consumer;

/** Callbacks that answer an exchange with a problem unless the result is OK. */
final class ResultCallbacks {
  private ResultCallbacks() {}

  static Consumer<QueryResult> onQuerySuccess(Exchange exchange, Consumer<QueryResult> action) {
    return exchange.guard(
        result -> {
          checkOk(result.getCode(), result.getMessage());
          action.accept(result);
        });
  }

  static Consumer<CommandResult> onCommandSuccess(
      Exchange exchange, Consumer<CommandResult> action) {
    return exchange.guard(
        result -> {
          checkOk(result.getCode(), result.getMessage());
          action.accept(result);
        });
  }

  private static void checkOk(ResultCode code, String message) {
    if (code != ResultCode.RESULT_CODE_OK) {
      throw Problem.fromResult(code, message);
    }
  }
}
