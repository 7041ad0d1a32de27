package dev.mailrun.simulator.backup;

import dev.mailrun.server.objectstore.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Objects in memory. A call may fail before its effect, after it, or amid its deletions. */
public final class SimulatedObjectStore implements ObjectStore {
  private NavigableMap<String, byte[]> objects;
  private final SplittableRandom random;
  private Consumer<String> writeListener = _ -> {};
  private Runnable deletionListener = () -> {};
  private double failureProbability;
  private long chunkReadCount;
  private int omittedManifestCount;

  public SimulatedObjectStore(SplittableRandom random) {
    this(new TreeMap<>(), random);
  }

  private SimulatedObjectStore(NavigableMap<String, byte[]> objects, SplittableRandom random) {
    this.objects = objects;
    this.random = random;
  }

  /** Returns a store without faults or a listener that shares the objects. */
  public SimulatedObjectStore createHealthyView() {
    return new SimulatedObjectStore(objects, new SplittableRandom(0));
  }

  /** Returns a store with the present objects, which no pruning changes. */
  public SimulatedObjectStore copyObjects() {
    return new SimulatedObjectStore(new TreeMap<>(objects), random.split());
  }

  /** Acts as an empty mount point until the result runs. */
  public Runnable hideObjects() {
    NavigableMap<String, byte[]> mounted = objects;
    objects = new TreeMap<>();
    return () -> objects = mounted;
  }

  public void setFailureProbability(double probability) {
    failureProbability = probability;
  }

  /** Makes the next listing of a cluster's manifests lack the newest {@code count}. */
  public void omitNewestManifestsOnce(int count) {
    omittedManifestCount = count;
  }

  public long getChunkReadCount() {
    return chunkReadCount;
  }

  public void addWriteListener(Consumer<String> onWrite) {
    writeListener = writeListener.andThen(onWrite);
  }

  public static boolean isChunk(String name) {
    return name.startsWith("data/") && !name.endsWith("/marker");
  }

  void setListeners(Consumer<String> onWrite, Runnable onDeletion) {
    addWriteListener(onWrite);
    deletionListener = onDeletion;
  }

  @Override
  public void putObject(String name, byte[] content) throws IOException {
    drawFailure();
    objects.put(name, content);
    writeListener.accept(name);
    drawFailure();
  }

  @Override
  public byte @Nullable [] getObject(String name) throws IOException {
    drawFailure();
    chunkReadCount += isChunk(name) ? 1 : 0;
    return objects.get(name);
  }

  @Override
  public List<String> listObjects(String directory, int maxCount) throws IOException {
    drawFailure();
    List<String> names =
        objects.tailMap(directory + "/").keySet().stream()
            .takeWhile(name -> name.startsWith(directory + "/"))
            .limit(maxCount)
            .toList();
    if (directory.startsWith("manifests/")) {
      names = names.subList(0, names.size() - omittedManifestCount);
      omittedManifestCount = 0;
    }
    return names;
  }

  @Override
  public void deleteObjects(List<String> names) throws IOException {
    for (String name : names.reversed()) {
      drawFailure();
      objects.remove(name);
    }
    if (!names.isEmpty()) {
      deletionListener.run();
    }
  }

  private void drawFailure() throws IOException {
    if (random.nextDouble() < failureProbability) {
      throw new IOException("injected failure of the object store");
    }
  }
}
