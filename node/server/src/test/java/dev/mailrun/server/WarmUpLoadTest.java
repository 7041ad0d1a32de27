package dev.mailrun.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.Request;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Results;
import dev.mailrun.transport.ManualConnection;
import dev.mailrun.transport.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WarmUpLoadTest {
  @Test
  void repeatsTheStartsThatANodeRefusedBeforeItLed() {
    var loop = new ManualEventLoop();
    var load = new WarmUpLoad(loop);
    List<Request> requests = new ArrayList<>();
    var connection =
        new ManualConnection(loop, load) {
          @Override
          public void send(MessageLite frame) {
            requests.addAll(((ClientFrame) frame).getRequestsList());
          }
        };
    load.onOpen(connection);
    List<Request> starts = List.copyOf(requests);
    requests.clear();

    NodeFrame.Builder refusals = NodeFrame.newBuilder();
    for (Request start : starts) {
      refusals
          .addResponsesBuilder()
          .setId(start.getId())
          .setResult(Results.create(ResultCode.RESULT_CODE_NOT_LEADER, "No leader"));
    }
    connection.deliver(refusals.build(), 0);
    loop.advance(MILLISECONDS.toNanos(100));

    assertThat(requests).isNotEmpty().containsExactlyElementsOf(starts);
  }
}
