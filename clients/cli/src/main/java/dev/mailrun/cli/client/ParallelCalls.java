package dev.mailrun.cli.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs blocking calls on one virtual thread each. */
final class ParallelCalls {
  /** An operation that may call the API. */
  interface Call<T, R> {
    R run(T argument) throws IOException, InterruptedException;
  }

  private ParallelCalls() {}

  /** Returns the results in order of completion. The first failure interrupts the other calls. */
  static <T, R> List<R> runForEach(List<T> arguments, Call<T, R> call)
      throws IOException, InterruptedException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var completions = new ExecutorCompletionService<R>(executor);
      for (T argument : arguments) {
        var _ = completions.submit(() -> call.run(argument));
      }
      try {
        var results = new ArrayList<R>();
        while (results.size() < arguments.size()) {
          results.add(completions.take().get());
        }
        return results;
      } catch (ExecutionException e) {
        if (e.getCause() instanceof RuntimeException unchecked) {
          throw unchecked;
        }
        throw e.getCause() instanceof IOException checked ? checked : new IOException(e);
      } finally {
        executor.shutdownNow();
      }
    }
  }
}
