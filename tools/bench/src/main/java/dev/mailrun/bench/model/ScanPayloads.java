package dev.mailrun.bench.model;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import dev.mailrun.examples.JourneyWorkflow;
import dev.mailrun.examples.Scan;
import dev.mailrun.sdk.EventKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;

/** Generates the events of long runs: JSON that compresses to about a third of its size. */
public final class ScanPayloads {
  public static final EventKey<byte[]> ENCODED_SCAN =
      EventKey.of(JourneyWorkflow.SCAN.name(), byte[].class);

  private static final ObjectWriter WRITER = new ObjectMapper().writerFor(Scan.class);
  private static final int ENVELOPE_BYTES = 48;
  private static final double PARCEL_BYTES = 108;
  private static final List<String> FACILITIES =
      List.of(
          "Rotterdam terminal",
          "Hamburg sorting hub",
          "Antwerp warehouse",
          "Gdansk rail depot",
          "Valencia cross-dock");
  private static final List<String> STATUSES =
      List.of("arrived at gate", "loaded on trailer", "held for customs", "sorted to route");

  private ScanPayloads() {}

  /** Returns a scan whose encoded size is uniform between half and 1.5 times {@code meanBytes}. */
  public static Scan generateScan(
      RandomGenerator random, int meanBytes, long sentAtMicros, boolean delivered) {
    long parcelCount =
        Math.round((meanBytes * random.nextDouble(0.5, 1.5) - ENVELOPE_BYTES) / PARCEL_BYTES);
    List<Scan.Parcel> parcels = new ArrayList<>();
    for (int index = 0; index < parcelCount; index++) {
      parcels.add(
          new Scan.Parcel(
              HexFormat.of().toHexDigits(random.nextLong()),
              FACILITIES.get(random.nextInt(FACILITIES.size())),
              STATUSES.get(random.nextInt(STATUSES.size())),
              random.nextInt(100, 30_000)));
    }
    return new Scan(sentAtMicros, delivered, parcels);
  }

  public static byte[] encodeScan(Scan scan) {
    try {
      return WRITER.writeValueAsBytes(scan);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
