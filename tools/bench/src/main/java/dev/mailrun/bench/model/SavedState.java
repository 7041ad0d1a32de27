package dev.mailrun.bench.model;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** All that is needed to check the runs again later. The file is JSON. */
@SuppressWarnings("ArrayRecordComponent") // It is never compared, and holds a byte per run.
public record SavedState(
    int version,
    Workload workload,
    List<Storm> storms,
    byte[] shipmentStates,
    List<TrackingLedger.Totals> trackingRuns,
    List<JourneyTotals> journeys) {
  public static final int VERSION = 4;

  public static SavedState read(Path file) throws IOException {
    SavedState state = new ObjectMapper().readValue(Files.readAllBytes(file), SavedState.class);
    if (state.version != VERSION) {
      throw new IOException(file + " has version " + state.version + ", expected " + VERSION);
    }
    return state;
  }

  public void write(Path file) throws IOException {
    Files.write(file, new ObjectMapper().writeValueAsBytes(this));
  }
}
