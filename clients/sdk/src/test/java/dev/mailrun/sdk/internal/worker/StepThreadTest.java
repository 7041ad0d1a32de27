package dev.mailrun.sdk.internal.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
final class StepThreadTest {
  /** In {@code /proc/PID/stat}, counted from the field after the name. */
  private static final int NICE_FIELD_INDEX = 16;

  @Test
  void stepAmongManyBlockedOnesHasThePriorityOfItsProcess() {
    int processValue = readNiceValue();
    int stepCount = 32 * Runtime.getRuntime().availableProcessors();
    var maxValue = new AtomicInteger(Integer.MIN_VALUE);
    var end = new CompletableFuture<Void>();
    try (var harness = new WorkerHarness(true)) {
      harness.setLimits(stepCount, 1 << 28, 0);
      var startCount = new AtomicInteger();
      harness.deploy(
          (context, unused) ->
              context.step(
                  "call",
                  Integer.class,
                  step -> {
                    maxValue.accumulateAndGet(readNiceValue(), Math::max);
                    startCount.incrementAndGet();
                    end.join();
                    return 0;
                  }));
      for (int index = 0; index < stepCount; index++) {
        harness.submitStart("run-" + index, null);
      }
      harness.waitUntil(() -> startCount.get() == stepCount);
    } finally {
      end.complete(null);
    }

    assertThat(maxValue).hasValue(processValue);
  }

  private static int readNiceValue() {
    try {
      String status = Files.readString(Path.of("/proc/thread-self/stat"));
      return Integer.parseInt(
          status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
