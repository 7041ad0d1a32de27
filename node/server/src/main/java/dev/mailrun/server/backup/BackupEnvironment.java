package dev.mailrun.server.backup;

import dev.mailrun.transport.EventLoop;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * What continuous backups and restores need on one node.
 *
 * @param executor has {@link #THREAD_COUNT} threads that do nothing else
 */
public record BackupEnvironment(
    BackupSettings settings, BackupRepository repository, EventLoop loop, Executor executor) {
  /**
   * Uploads, their reader, the coordinator, pruning, the node's mark, and the listings and loads of
   * a restore.
   */
  public static final int THREAD_COUNT = NodeExport.MAX_UPLOADS + 4 + 2 * RestoreService.MAX_JOBS;

  /** A blocking operation on the repository. */
  interface Call<T> {
    T run() throws IOException;
  }

  /** Runs {@code call} on the executor, and then one of the callbacks on the loop. */
  <T> void execute(Call<T> call, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    executor.execute(
        () -> {
          try {
            T result = call.run();
            loop.execute(() -> onSuccess.accept(result));
          } catch (IOException e) {
            loop.execute(() -> onFailure.accept(e));
          }
        });
  }

  /** The message of a file system's exception is often only a path. */
  public static String describeFailure(IOException failure) {
    return failure instanceof FileSystemException || failure.getMessage() == null
        ? failure.toString()
        : failure.getMessage();
  }
}
