package dev.mailrun.examples;

import java.util.List;

/**
 * A carrier's report on the parcels of a shipment.
 *
 * @param sentAtMicros the sender's wall-clock time if it measures this event's latency, otherwise 0
 */
public record Scan(long sentAtMicros, boolean delivered, List<Parcel> parcels) {
  /** One parcel at one facility. */
  public record Parcel(String barcode, String facility, String status, int weightGrams) {}

  public long sumWeightGrams() {
    long sum = 0;
    for (Parcel parcel : parcels) {
      sum += parcel.weightGrams();
    }
    return sum;
  }

  /** Returns a hash of every parcel and of the event's {@code sequence}. */
  public long computeDigest(long sequence) {
    long digest = 1;
    for (Parcel parcel : parcels) {
      digest = 31 * digest + parcel.barcode().hashCode();
      digest = 31 * digest + parcel.facility().hashCode();
      digest = 31 * digest + parcel.status().hashCode();
    }
    return digest * (2 * sequence + 1);
  }
}
