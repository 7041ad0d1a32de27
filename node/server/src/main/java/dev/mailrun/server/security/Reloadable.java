package dev.mailrun.server.security;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last valid value of some files. It compares contents, which covers every way to replace a
 * file, and waits until two polls have read the same, because a prefix of a file can be valid.
 */
public final class Reloadable<T> implements Supplier<T> {
  private static final Logger LOG = LoggerFactory.getLogger(Reloadable.class);

  /** Reads the files, or throws an {@link IllegalArgumentException} if they are invalid. */
  interface Loader<T> {
    T loadValue() throws IOException;
  }

  private final String name;
  private final List<Path> files;
  private final Loader<T> loader;
  private final AtomicLong version = new AtomicLong();
  private volatile T value;
  private volatile @Nullable String error;
  private List<ByteString> loadedContents;
  private List<ByteString> polledContents;

  Reloadable(String name, List<Path> files, Loader<T> loader) throws IOException {
    this.name = name;
    this.files = files;
    this.loader = loader;
    loadedContents = readContents();
    polledContents = loadedContents;
    value = loader.loadValue();
  }

  @Override
  public T get() {
    return value;
  }

  /** Returns whether the value is stale because the present files cannot be loaded. */
  public boolean hasError() {
    return error != null;
  }

  /** Returns the number of reloads. It increases after the value has changed. */
  long getVersion() {
    return version.get();
  }

  /** Blocks on the files. Only one thread may call it. */
  void pollFiles() {
    try {
      List<ByteString> previous = polledContents;
      polledContents = readContents();
      if (polledContents.equals(loadedContents)) {
        error = null;
      } else if (polledContents.equals(previous)) {
        reloadValue();
      }
    } catch (IOException | RuntimeException e) {
      if (!e.toString().equals(error)) {
        LOG.error(
            "Cannot reload the {}, so the previous ones stay in effect: {}", name, e.toString());
      }
      error = e.toString();
    }
  }

  private void reloadValue() throws IOException {
    for (int index = 0; index < files.size(); index++) {
      if (polledContents.get(index).toStringUtf8().matches("[\\s\\p{Z}\\p{C}]*")) {
        throw new IOException(
            files.get(index) + " is blank; to remove all entries, leave a comment line");
      }
    }
    T loaded = loader.loadValue();
    if (readContents().equals(polledContents)) {
      value = loaded;
      version.incrementAndGet();
      loadedContents = polledContents;
      error = null;
      LOG.info("Reloaded the {} from {}", name, files);
    }
  }

  private List<ByteString> readContents() throws IOException {
    List<ByteString> contents = new ArrayList<>();
    for (Path file : files) {
      contents.add(ByteString.copyFrom(Files.readAllBytes(file)));
    }
    return contents;
  }
}
