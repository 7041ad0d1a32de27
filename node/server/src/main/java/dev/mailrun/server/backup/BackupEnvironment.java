package dev.mailrun.server.backup;

import dev.mailrun.transport.EventLoop;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
  public static final int THREAD_COUNT = UploadWindow.MAX_SIZE + 4 + 2 * RestoreService.MAX_JOBS;

  private static final Logger LOG = LoggerFactory.getLogger(BackupEnvironment.class);

  /** A blocking operation on the repository. */
  interface Call<T> {
    T run() throws IOException;
  }

  /**
   * Runs {@code call} on the executor, and then one of the callbacks on the loop. No exception of
   * {@code call} stops the node.
   */
  <T> void execute(Call<T> call, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    executor.execute(
        () -> {
          try {
            T result = call.run();
            loop.execute(() -> onSuccess.accept(result));
          } catch (IOException e) {
            loop.execute(() -> onFailure.accept(e));
          } catch (RuntimeException | StackOverflowError e) {
            LOG.warn("A task of a backup or a restore has failed", e);
            loop.execute(() -> onFailure.accept(new IOException(e.toString(), e)));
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
