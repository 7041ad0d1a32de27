package dev.mailrun.kafka;

import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.transport.netty.NettyEventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Creates the clients and threads of a connector, and closes them in the opposite order. */
final class ConnectorProcess {
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 10;

  /** The pending records get this fraction of the heap. The rest holds fetches and garbage. */
  private static final int HEAP_DIVISOR = 4;

  record Settings(
      KafkaProperties kafka,
      List<String> topics,
      String deadLetterTopic,
      RecordMapper mapper,
      Forwarder.Settings forwarding,
      ConnectionOptions connection,
      @Nullable String metricsAddress) {}

  private ConnectorProcess() {}

  /** Forwards records until the JVM shuts down, and then commits and leaves the group. */
  static void runUntilShutdown(Settings settings) throws IOException, InterruptedException {
    var stopRequest = new CompletableFuture<Boolean>();
    var stopped = new CompletableFuture<Boolean>();
    Runnable shutdown =
        () -> {
          stopRequest.complete(true);
          stopped.completeOnTimeout(false, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(shutdown, "mailrun-shutdown"));
    try {
      runConnector(settings, stopRequest);
    } catch (KafkaException e) {
      // The outer message is often only "Failed to construct kafka consumer".
      throw new IOException(e.getMessage() + describeCauses(e), e);
    } finally {
      stopped.complete(true);
    }
    try {
      stopRequest.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e;
    }
  }

  private static String describeCauses(Throwable error) {
    Throwable cause = error.getCause();
    return cause == null ? "" : ": " + cause.getMessage() + describeCauses(cause);
  }

  /**
   * A failure of the event loop or of the first connection completes {@code stopRequest}
   * exceptionally.
   */
  private static void runConnector(Settings settings, CompletableFuture<Boolean> stopRequest)
      throws IOException, InterruptedException {
    loadCompressionLibrary();
    var metrics = new ConnectorMetrics();
    var health = new Health();
    String address = settings.metricsAddress();
    try (var _ = address == null ? null : new StatusServer(address, metrics, health);
        var loop = new NettyEventLoop("mailrun-client", stopRequest::completeExceptionally)) {
      var cluster = new RemoteCluster(loop, settings.connection(), health);
      KafkaProperties kafka = settings.kafka();
      String kafkaClusterId;
      try (var inspector = new TopicInspector(kafka, "")) {
        kafkaClusterId = inspector.checkTopics(settings.topics(), settings.deadLetterTopic());
      }
      cluster.connect(stopRequest::completeExceptionally);
      try (var deadLetters =
          new DeadLetterWriter(
              kafka.createProducer(), settings.deadLetterTopic(), metrics, health)) {
        var forwarder =
            new Forwarder(loop, cluster, deadLetters, settings.forwarding(), metrics, health);
        var dispatcher =
            new RecordDispatcher(settings.mapper(), loop, forwarder, deadLetters, metrics);
        var components =
            new Connector.Components(
                kafka,
                settings.topics(),
                dispatcher,
                new DeletedPartitions(dispatcher),
                cluster::getIdentity,
                health,
                Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);
        try (var _ =
            new RecordReloader(
                components, kafkaClusterId, (_, e) -> stopRequest.completeExceptionally(e))) {
          runConsumers(components, kafkaClusterId, stopRequest);
        }
      }
    }
  }

  private static void runConsumers(
      Connector.Components components,
      String kafkaClusterId,
      CompletableFuture<Boolean> stopRequest)
      throws InterruptedException {
    while (!stopRequest.isDone()) {
      try (var inspector = new TopicInspector(components.kafka(), kafkaClusterId);
          var connector = new Connector(components, inspector)) {
        connector.forwardTopics(stopRequest::isDone);
      }
    }
  }

  /** Kafka's clients would load it for the first dead letter, or the first batch that needs it. */
  private static void loadCompressionLibrary() throws IOException {
    try {
      Class.forName("com.github.luben.zstd.Zstd");
    } catch (ClassNotFoundException | LinkageError e) {
      throw new IOException(
          ("Cannot load the zstd library from the temporary directory %s, which must be writable and"
                  + " not mounted noexec. Choose another with mailrun -J-Djava.io.tmpdir=DIR kafka")
              .formatted(System.getProperty("java.io.tmpdir")),
          e);
    }
  }
}
