package dev.mailrun.sdk.internal.worker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.mailrun.protocol.ClientFrame;
import dev.mailrun.protocol.ClusterMap;
import dev.mailrun.protocol.MapLineages;
import dev.mailrun.protocol.NodeFrame;
import dev.mailrun.protocol.ResultCode;
import dev.mailrun.protocol.Slots;
import dev.mailrun.sdk.internal.replay.HandlerEnvironment;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import dev.mailrun.transport.Connection;
import dev.mailrun.transport.ConnectionHandler;
import dev.mailrun.transport.ManualConnection;
import dev.mailrun.transport.ManualEventLoop;
import dev.mailrun.transport.Network;
import java.io.Closeable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerMapTest {
  private static final List<String> SEEDS = List.of("node:1", "node:2", "node:3");

  private final ManualEventLoop loop = new ManualEventLoop();
  private final Map<String, ClusterMap> mapsByAddress = new HashMap<>();
  private long workerMapVersion;

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 9"})
  void adoptsADivergedMapOnlyFromMostSeeds(int divergedSeedCount, long expectedVersion) {
    SEEDS.forEach(address -> mapsByAddress.put(address, createMap(1, 7)));
    createWorker().start(() -> {});
    loop.advance(SECONDS.toNanos(5));

    SEEDS
        .subList(0, divergedSeedCount)
        .forEach(address -> mapsByAddress.put(address, createMap(9, 8)));
    loop.advance(SECONDS.toNanos(30));

    assertThat(workerMapVersion).isEqualTo(expectedVersion);
  }

  @Test
  void isAttachedOnlyWhileANodeAnswers() {
    WorkerCore worker = createWorker();
    worker.start(() -> {});

    for (int round = 0; round < 2; round++) {
      mapsByAddress.clear();
      loop.advance(SECONDS.toNanos(10));
      assertThat(worker.isAttached()).isFalse();

      mapsByAddress.put(SEEDS.getFirst(), createMap(1, 7));
      loop.advance(SECONDS.toNanos(30));
      assertThat(worker.isAttached()).isTrue();
    }
  }

  private WorkerCore createWorker() {
    return new WorkerCore(
        loop,
        new MapServers(),
        HandlerEnvironment.createInline(loop::getNanoTime, new Random(1)),
        WorkerSettings.of(SEEDS, "worker", "build"),
        List.of(WorkflowDefinition.of("test", Integer.class, (context, input) -> input)));
  }

  private static ClusterMap createMap(long version, long growthToken) {
    var map = ClusterMap.newBuilder().setClusterId("cluster").setStateMachineVersion(4);
    for (int index = 0; index < SEEDS.size(); index++) {
      map.addNodesBuilder().setId(index + 1).setClientAddress(SEEDS.get(index));
    }
    map.addPartitionsBuilder().setId(1).setEndSlot(Slots.COUNT).addReplicaNodeIds(1);
    return map.setVersion(version).setLastNodeId(3).putGrowthTokens(2, growthToken).build();
  }

  private final class MapServers implements Network {
    @Override
    public Connection connect(String address, ConnectionHandler handler) {
      return new ManualConnection(loop, handler) {
        @Override
        public void send(MessageLite frame) {
          if (mapsByAddress.containsKey(address)) {
            deliver(answerFrame((ClientFrame) frame, mapsByAddress.get(address)), 1_000_000);
          }
        }
      };
    }

    private NodeFrame answerFrame(ClientFrame frame, ClusterMap map) {
      var reply = NodeFrame.newBuilder();
      workerMapVersion = Math.max(workerMapVersion, frame.getKnownMapVersion());
      if (MapLineages.hasDiverged(map, frame.getHello().getLineage())) {
        reply
            .setOtherCluster(true)
            .getRejectionBuilder()
            .setCode(ResultCode.RESULT_CODE_UNAVAILABLE);
      } else if (frame.hasKnownMapVersion() && frame.getKnownMapVersion() < map.getVersion()) {
        reply.setClusterMap(map);
      }
      return reply.build();
    }

    @Override
    public Closeable listen(String address, Supplier<ConnectionHandler> handlerFactory) {
      throw new UnsupportedOperationException("A worker does not listen");
    }
  }
}
