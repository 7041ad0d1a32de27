package dev.mailrun.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mailrun.transport.netty.Addresses;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** A JVM with the test's class path, which ends with the test's JVM and can be restarted. */
final class TestProcess implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Below the ephemeral ports, so that no client takes the port of a stopped server. */
  private static final AtomicInteger NEXT_PORT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(24_000, 32_000));

  static final List<String> SMALL_JVM =
      List.of("-Xmx384m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

  private final Path logFile;
  private final ProcessBuilder builder;
  private Process process;

  /** The length of the log at the last restart. */
  private int logStartIndex;

  TestProcess(Path logFile, List<String> jvmOptions, Class<?> mainClass, List<String> arguments)
      throws IOException {
    this.logFile = logFile;
    List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
    command.addAll(jvmOptions);
    command.addAll(
        List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+ExitOnOutOfMemoryError",
            "-cp",
            System.getProperty("java.class.path"),
            TestProcess.class.getName(),
            mainClass.getName()));
    command.addAll(arguments);
    builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    process = builder.start();
  }

  /** Runs the main class in the first argument, and halts when the parent closes the input. */
  public static void main(String[] arguments) throws ReflectiveOperationException {
    Thread.ofPlatform().daemon().start(TestProcess::haltAtInputEnd);
    Class.forName(arguments[0])
        .getMethod("main", String[].class)
        .invoke(null, (Object) Arrays.copyOfRange(arguments, 1, arguments.length));
  }

  private static void haltAtInputEnd() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      System.err.println(e);
    }
    Runtime.getRuntime().halt(1);
  }

  static String findFreeAddress() {
    while (true) {
      try (var socket =
          new ServerSocket(NEXT_PORT.getAndIncrement(), 1, InetAddress.getLoopbackAddress())) {
        return "127.0.0.1:" + socket.getLocalPort();
      } catch (IOException _) {
        // Another process has the port.
      }
    }
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNanos).as("Timeout: %s", description).isNegative();
      Thread.sleep(50);
    }
  }

  /** Sends SIGKILL, and starts the process again. */
  void restart() throws IOException {
    close();
    logStartIndex = readLog().length();
    process = builder.start();
  }

  void sendSignal(String signal) throws Exception {
    String command = "kill -" + signal + " " + process.pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  int waitForExit() throws Exception {
    waitUntil("the process ends", () -> !process.isAlive());
    return process.exitValue();
  }

  void waitUntilListening(String address) throws Exception {
    int port = Addresses.parse(address).getPort();
    waitUntil(
        "the process listens on " + address,
        () -> {
          assertThat(process.isAlive()).as(readLog()).isTrue();
          try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
          } catch (IOException e) {
            return false;
          }
        });
  }

  String readLog() throws IOException {
    return Files.readString(logFile);
  }

  String readLogSinceRestart() throws IOException {
    return readLog().substring(logStartIndex);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
