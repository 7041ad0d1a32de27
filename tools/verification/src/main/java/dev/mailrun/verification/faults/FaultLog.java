package dev.mailrun.verification.faults;

import dev.mailrun.verification.trace.Fault;
import dev.mailrun.verification.trace.TrueTime;
import dev.mailrun.verification.workload.Task;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;

/** Writes the fault log that the checker reads, and shows the progress. */
public final class FaultLog {
  private final Path file;
  private final PrintWriter output;

  public FaultLog(Path file, PrintWriter output) throws IOException {
    this.file = Files.writeString(file, "");
    this.output = output;
  }

  /** Runs {@code fault}, which returns when it is undone, and logs its interval. */
  void recordFault(Fault.Scope scope, String description, Task fault)
      throws IOException, InterruptedException {
    printProgress(description);
    long startMillis = TrueTime.getMillis();
    try {
      fault.run();
    } finally {
      String line = new Fault(startMillis, TrueTime.getMillis(), scope, description).formatLine();
      Files.writeString(file, line + "\n", StandardOpenOption.APPEND);
    }
  }

  void printProgress(String text) {
    output.println(Instant.ofEpochMilli(TrueTime.getMillis()) + " " + text);
  }
}
