package dev.mailrun.sidecar;

import dev.mailrun.protocol.DeclaredChanges;
import dev.mailrun.protocol.VersionRules;
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.EncodedValue;
import dev.mailrun.sdk.EventKey;
import dev.mailrun.sdk.internal.foreign.ForeignHandler;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.io.EOFException;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sidecar's process. If the host ends, is stopped or breaks the protocol, the JVM halts without
 * unwinding a handler. So the nodes see a lost worker, and no run records the fault as its own.
 */
public final class Sidecar {
  private static final Logger LOG = LoggerFactory.getLogger(Sidecar.class);
  private static final int PROTOCOL_VERSION = 2;

  @FunctionalInterface
  private interface Job {
    void run() throws Exception;
  }

  private Sidecar() {}

  /** Serves the host on the standard streams until the process ends. */
  public static void main() {
    System.setOut(System.err);
    var connection =
        new HostConnection(
            new FileInputStream(FileDescriptor.in),
            new FileOutputStream(FileDescriptor.out),
            Sidecar::haltProcess);
    runOrHalt(() -> serveHost(connection));
  }

  private static void serveHost(HostConnection connection) throws IOException {
    Message hello = connection.readMessage();
    var pinger = new HostPinger(connection);
    Worker worker;
    try {
      checkHello(hello);
      var watchdog = new HostWatchdog(hello.getLong("pid"));
      worker = configureWorker(hello, connection, pinger).interceptor(watchdog).start();
      startThread("mailrun-watchdog", watchdog::watchHost);
    } catch (IllegalArgumentException | IllegalStateException e) {
      connection.writeMessage(
          Message.createNode("refused").put("message", String.valueOf(e.getMessage())));
      Runtime.getRuntime().halt(2);
      return;
    }
    Runtime.getRuntime().addShutdownHook(new Thread(worker::close, "mailrun-shutdown"));
    connection.writeMessage(Message.createNode("started"));
    startThread("mailrun-ping", pinger::sendPings);
    startThread("mailrun-termination", worker::awaitTermination);
    startThread(
        "mailrun-attachment",
        () -> {
          if (worker.awaitAttached(ChronoUnit.FOREVER.getDuration())) {
            connection.writeMessage(Message.createNode("attached"));
          }
        });
    while (true) {
      Message message = connection.readMessage();
      if (message.getType().equals("stop")) {
        // This thread must still deliver the results of the running steps.
        startThread("mailrun-stop", () -> System.exit(0));
      } else if (message.getType().equals("pong")) {
        pinger.deliverAnswer();
      } else {
        connection.deliverMessage(message);
      }
    }
  }

  private static void checkHello(Message hello) {
    if (!hello.getType().equals("hello")) {
      throw new IllegalArgumentException("the first message must be hello: " + hello.getType());
    }
    long version = hello.getLong("protocolVersion");
    if (version < 1 || version > PROTOCOL_VERSION) {
      throw new IllegalArgumentException(
          "protocolVersion is %d, but this sidecar has 1 to %d; use the library of its release"
              .formatted(version, PROTOCOL_VERSION));
    }
  }

  private static Worker.Builder configureWorker(
      Message hello, HostConnection connection, HostPinger pinger) {
    var options =
        new ConnectionOptions(
            hello.getTexts("addresses"),
            hello.has("accessToken") ? hello.getText("accessToken") : "",
            hello.has("caFile") ? Path.of(hello.getText("caFile")) : null);
    Worker.Builder builder = Worker.builder(options).buildId(hello.getText("buildId"));
    if (hello.has("workerId")) {
      builder.workerId(hello.getText("workerId"));
    }
    if (hello.has("maxConcurrentTasks")) {
      builder.maxConcurrentTasks(hello.getInt("maxConcurrentTasks"));
    }
    if (hello.has("maxCachedHandlers")) {
      builder.maxCachedHandlers(hello.getInt("maxCachedHandlers"));
    }
    if (hello.has("shutdownTimeoutMs")) {
      builder.shutdownTimeout(Duration.ofMillis(hello.getLong("shutdownTimeoutMs")));
    }
    DeclaredChanges changes =
        hello.has("changeIds")
            ? DeclaredChanges.newBuilder().addAllChangeIds(hello.getTexts("changeIds")).build()
            : VersionRules.ALL_CHANGES;
    boolean hasVersion2 = hello.getLong("protocolVersion") >= 2;
    for (Message workflow : hello.getObjects("workflows")) {
      String name = workflow.getText("name");
      var handler =
          new ForeignHandler<EncodedValue, EncodedValue>(
              (context, input) ->
                  new HostHandler(connection, context, hasVersion2).runHandler(name, input),
              changes,
              hasVersion2 ? pinger : null);
      builder.register(defineWorkflow(workflow, handler));
    }
    return builder;
  }

  private static WorkflowDefinition<EncodedValue> defineWorkflow(
      Message workflow, ForeignHandler<EncodedValue, EncodedValue> handler) {
    WorkflowDefinition<EncodedValue> definition =
        WorkflowDefinition.of(workflow.getText("name"), EncodedValue.class, handler)
            .withCodec(new ReceivedValueCodec())
            .discardUnread(
                workflow.getTexts("discardUnread").stream()
                    .map(ReceivedValueCodec::createKey)
                    .toArray(EventKey<?>[]::new));
    if (workflow.has("forwardUnreadTo")) {
      definition = definition.forwardUnreadTo(workflow.getText("forwardUnreadTo"));
    }
    return workflow.getFlag("parkOnFailure") ? definition.parkOnFailure() : definition;
  }

  private static void startThread(String name, Job job) {
    Thread.ofPlatform().name(name).daemon().start(() -> runOrHalt(job));
  }

  private static void runOrHalt(Job job) {
    try {
      job.run();
    } catch (Throwable cause) {
      haltProcess(cause);
    }
  }

  private static void haltProcess(Throwable cause) {
    try {
      switch (cause) {
        case EOFException _ -> LOG.warn("The sidecar exits: its host has closed the connection");
        case IOException _ -> LOG.warn("The sidecar exits: {}", cause.getMessage());
        default -> LOG.error("The sidecar exits", cause);
      }
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
