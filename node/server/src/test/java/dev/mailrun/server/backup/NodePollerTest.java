package dev.mailrun.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.transport.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class NodePollerTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Integer> nodeIds = IntStream.range(0, 1_000).boxed().toList();
  private final List<Integer> requestedIds = new ArrayList<>();
  private final NodePoller poller = new NodePoller(loop, requestedIds::add);

  @Test
  void tenPollsAskEachOfAThousandNodesOnce() {
    poller.start(nodeIds);
    requestedIds.clear();

    IntStream.range(0, 10).forEach(_ -> poller.repeatRequests());

    assertThat(requestedIds).isEqualTo(nodeIds);
  }

  @Test
  void nodeIsSilentFromItsFirstUnansweredRequest() {
    poller.start(nodeIds);
    nodeIds.stream().filter(nodeId -> nodeId != 7).forEach(poller::recordAnswer);
    loop.advance(2_000);
    poller.repeatRequests();

    assertThat(poller.listSilentNodes(1_000)).containsExactly(7);
  }
}
