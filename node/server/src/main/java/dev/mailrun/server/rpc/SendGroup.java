package dev.mailrun.server.rpc;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Limits;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.SendEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Submits the sends of one request consecutively, and collects their results. It stops at the first
 * that is refused without reaching the log, so no send overtakes one that its client will repeat.
 */
final class SendGroup {
  private static final int FULL_BATCH_SENDS = 128;
  private static final int FULL_BATCH_BYTES = 128 << 10;

  private final List<CommandResult> results = new ArrayList<>();
  private final Consumer<List<CommandResult>> callback;
  private int answeredCount;
  private boolean submitting = true;

  private SendGroup(Consumer<List<CommandResult>> callback) {
    this.callback = callback;
  }

  /**
   * Returns whether {@code request} justifies a turn of its own. Its client has one request in
   * flight for the run, so a linger would limit the run to one request per period.
   */
  static boolean isFullBatch(Request request) {
    return request.getFollowingSendsCount() >= FULL_BATCH_SENDS
        || request.getSerializedSize() >= FULL_BATCH_BYTES;
  }

  /** Passes {@code callback} the results of a non-empty prefix of the request's sends. */
  static void submitSends(
      Request request,
      BiConsumer<Command, Consumer<CommandResult>> submitter,
      Consumer<List<CommandResult>> callback) {
    var group = new SendGroup(callback);
    Command first = request.getCommand();
    group.submit(first, submitter);
    int precedingBytes = first.getSend().getSerializedSize();
    int followingCount = Math.min(request.getFollowingSendsCount(), Limits.MAX_FOLLOWING_SENDS);
    for (int index = 0; index < followingCount && group.answeredCount == 0; index++) {
      SendEvent send = request.getFollowingSends(index);
      group.submit(
          first.toBuilder().setSend(send.toBuilder().setPrecedingBytes(precedingBytes)).build(),
          submitter);
      precedingBytes += send.getSerializedSize();
    }
    group.submitting = false;
    group.respondIfComplete();
  }

  private void submit(Command command, BiConsumer<Command, Consumer<CommandResult>> submitter) {
    int index = results.size();
    results.add(CommandResult.getDefaultInstance());
    submitter.accept(
        command,
        result -> {
          results.set(index, result);
          answeredCount++;
          respondIfComplete();
        });
  }

  private void respondIfComplete() {
    if (!submitting && answeredCount == results.size()) {
      callback.accept(results);
    }
  }
}
