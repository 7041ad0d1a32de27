package dev.mailrun.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ThreadPrioritiesTest {
  private static final int NICE_FIELD_INDEX = 18;

  @Test
  void changesOnlyTheNamedThreads() throws Exception {
    try (ExecutorService named = createExecutor("nice-named");
        ExecutorService other = createExecutor("nice-other")) {
      int initialValue = other.submit(ThreadPrioritiesTest::readNiceValue).get();
      assertThat(named.submit(ThreadPrioritiesTest::readNiceValue).get()).isEqualTo(initialValue);

      ThreadPriorities.setNiceValues(Map.of("nice-named", 19));

      assertThat(named.submit(ThreadPrioritiesTest::readNiceValue).get()).isEqualTo(19);
      assertThat(other.submit(ThreadPrioritiesTest::readNiceValue).get()).isEqualTo(initialValue);
    }
  }

  private static ExecutorService createExecutor(String threadName) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(threadName).factory());
  }

  private static int readNiceValue() throws IOException {
    String[] fields = Files.readString(Path.of("/proc/thread-self/stat")).split(" ", -1);
    return Integer.parseInt(fields[NICE_FIELD_INDEX]);
  }
}
