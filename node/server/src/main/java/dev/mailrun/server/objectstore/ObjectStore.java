package dev.mailrun.server.objectstore;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Objects whose names are ASCII paths. Every method blocks and is thread-safe. A call that fails
 * may have had its effect, and no message of an exception contains a credential.
 */
public interface ObjectStore {
  /** The most names in one call of {@link #deleteObjects}, which is the limit of S3. */
  int MAX_BATCH_SIZE = 1_000;

  /** Stores or replaces an object durably. Readers see all of it or nothing. */
  void putObject(String name, byte[] content) throws IOException;

  /** Returns null if the object does not exist. */
  byte @Nullable [] getObject(String name) throws IOException;

  /** Returns the first {@code maxCount} names below {@code directory}, in ascending order. */
  List<String> listObjects(String directory, int maxCount) throws IOException;

  /** Deletes those of {@code names} that exist, in any order. */
  void deleteObjects(List<String> names) throws IOException;
}
