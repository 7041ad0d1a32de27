package dev.mailrun.bench.model;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * What a cluster was preloaded with. The file is JSON.
 *
 * @param nodeRunFraction the fraction of the runs that one node stores
 */
public record PreloadManifest(
    WorkloadKind kind,
    Workload workload,
    ClosedRuns closedRuns,
    RunSizes sizes,
    double nodeRunFraction) {
  /** The mean bytes on disk of each type of run, in a store without garbage. */
  public record RunSizes(
      long live,
      long closedWithHistory,
      long closedWithoutHistory,
      long smallWithHistory,
      long smallWithoutHistory) {}

  public static PreloadManifest read(Path file) throws IOException {
    return new ObjectMapper().readValue(Files.readAllBytes(file), PreloadManifest.class);
  }

  public void write(Path file) throws IOException {
    Files.write(file, new ObjectMapper().writeValueAsBytes(this));
  }
}
