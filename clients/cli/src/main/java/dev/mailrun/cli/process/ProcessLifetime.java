package dev.mailrun.cli.process;

import dev.mailrun.cli.common.ExitCode;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CountDownLatch;

/** How a foreground process ends. */
public final class ProcessLifetime {
  /**
   * The environment variable that makes a process stop when its standard input ends. A parent that
   * holds the pipe thereby takes its children with it, even when it is killed.
   */
  public static final String STOP_ON_INPUT_END = "MAILRUN_STOP_ON_INPUT_END";

  private ProcessLifetime() {}

  /** Runs {@code shutdown} after SIGTERM, SIGINT or the end of a watched standard input. */
  public static void addShutdownHook(Runnable shutdown) {
    Runtime.getRuntime().addShutdownHook(new Thread(shutdown, "mailrun-shutdown"));
    if (System.getenv(STOP_ON_INPUT_END) != null) {
      Thread.ofPlatform().name("mailrun-input").daemon().start(ProcessLifetime::exitAtInputEnd);
    }
  }

  /** Blocks until the JVM exits. */
  public static void waitForStopRequest() throws InterruptedException {
    new CountDownLatch(1).await();
  }

  private static void exitAtInputEnd() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
      Runtime.getRuntime().exit(ExitCode.OK);
    } catch (IOException e) {
      Runtime.getRuntime().exit(ExitCode.FAILED);
    }
  }
}
