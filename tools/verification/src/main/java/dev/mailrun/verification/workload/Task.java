package dev.mailrun.verification.workload;

import java.io.IOException;

/** An action that may block and use files or processes. */
public interface Task {
  void run() throws IOException, InterruptedException;
}
