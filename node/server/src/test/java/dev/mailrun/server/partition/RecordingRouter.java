package dev.mailrun.server.partition;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.mailrun.protocol.Command;
import dev.mailrun.protocol.CommandResult;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.QueryResult;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Accepts deliveries to runs whose IDs start with a partition index and a slash. */
final class RecordingRouter implements CommandRouter {
  final List<String> deliveredRunIds = new ArrayList<>();
  Command lastDelivery = Command.getDefaultInstance();

  /** Deliveries to these partitions time out after 3 s. */
  final Set<Integer> unavailablePartitions = new HashSet<>();

  CommandResult unavailableAnswer = NodeResults.UNAVAILABLE;

  /** The size of the commands that are waiting for their timeout. */
  long unansweredBytes;

  private final EventLoop loop;

  RecordingRouter(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public void submit(Command command, Consumer<CommandResult> callback) {
    if (unavailablePartitions.contains(getPartitionIndex(command.getRunId()))) {
      unansweredBytes += command.getSerializedSize();
      loop.schedule(
          MILLISECONDS.toNanos(3_000),
          () -> {
            unansweredBytes -= command.getSerializedSize();
            callback.accept(unavailableAnswer);
          });
    } else {
      deliveredRunIds.add(command.getRunId());
      lastDelivery = command;
      loop.schedule(
          MILLISECONDS.toNanos(5),
          () -> callback.accept(Results.create(ResultCode.RESULT_CODE_OK, "")));
    }
  }

  @Override
  public void query(Query query, Consumer<QueryResult> callback) {
    if (!query.hasFindReceiver()) {
      throw new AssertionError("Only a fork sends other queries to partitions");
    }
    boolean isAvailable = !unavailablePartitions.contains(getPartitionIndex(query.getRunId()));
    QueryResult answer =
        isAvailable
            ? QueryResult.newBuilder().setReceiver(CommandResult.getDefaultInstance()).build()
            : Results.toQueryResult(unavailableAnswer);
    loop.schedule(MILLISECONDS.toNanos(isAvailable ? 5 : 3_000), () -> callback.accept(answer));
  }

  @Override
  public int getPartitionIndex(String runId) {
    return Integer.parseInt(runId.substring(0, runId.indexOf('/')));
  }
}
