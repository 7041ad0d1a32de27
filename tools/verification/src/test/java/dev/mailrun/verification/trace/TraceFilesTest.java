package dev.mailrun.verification.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TraceFilesTest {
  @TempDir Path directory;

  @Test
  void readsRecordsOfSeveralWritersAcrossBlocks() throws IOException {
    var writers =
        new TraceWriter[] {new TraceWriter(directory, "a"), new TraceWriter(directory, "a")};
    var event = Event.newBuilder().setName("n".repeat(TraceFiles.BLOCK_BYTES / 3));
    for (int time = 1; time <= 6; time++) {
      writers[time % 2].append(
          TraceRecord.newBuilder().setRunId("run").setTimeMicros(time).setForwarded(event));
    }

    var times = new ArrayList<Long>();
    TraceFiles.readShard(directory, TraceFiles.getShard("run"), r -> times.add(r.getTimeMicros()));
    assertThat(times)
        .containsExactlyInAnyOrderElementsOf(LongStream.rangeClosed(1, 6).boxed().toList());
  }

  @Test
  void readsFaultLogInOrderOfStart() throws IOException {
    var first = new Fault(1, 9, Fault.Scope.CRASH, "kill node 1");
    var second = new Fault(2, 3, Fault.Scope.WORKERS, "stop");
    Path log =
        Files.writeString(
            directory.resolve("log"), second.formatLine() + "\n\n" + first.formatLine());

    assertThat(Fault.readLog(log)).containsExactly(first, second);
  }

  @Test
  void rejectsMalformedFault() throws IOException {
    Path log = Files.writeString(directory.resolve("log"), "1 2 unknown-scope text");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Fault.readLog(log))
        .withMessageContaining("1 2 unknown-scope text");
  }
}
