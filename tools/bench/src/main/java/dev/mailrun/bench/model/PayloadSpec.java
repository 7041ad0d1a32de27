package dev.mailrun.bench.model;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.mailrun.protocol.Limits;
import java.util.SplittableRandom;

/**
 * Generates payloads from a seed, so that none has to be kept for the check.
 *
 * @param meanSize in bytes
 * @param sizeSpread sizes are uniform within this fraction of the mean
 * @param compressibility the fraction of each payload that is the same text in all payloads
 * @param json whether payloads are JSON objects, whose random part is then 6 bits per byte
 */
public record PayloadSpec(int meanSize, double sizeSpread, double compressibility, boolean json) {
  private static final byte[] JSON_PREFIX = "{\"note\":\"".getBytes(US_ASCII);
  private static final byte[] JSON_SUFFIX = "\"}".getBytes(US_ASCII);
  private static final byte[] ALPHABET =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_".getBytes(US_ASCII);
  private static final byte[] TEXT =
      ("container scanned at the gate of the export terminal, seal intact, gross weight within the"
              + " declared range, documents forwarded to the customs broker of the consignee. ")
          .getBytes(US_ASCII);

  public PayloadSpec {
    if (meanSize < 0 || meanSize * (1 + sizeSpread) > Limits.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "Payload sizes must be between 0 and " + Limits.MAX_PAYLOAD_BYTES + " bytes");
    }
  }

  public byte[] generatePayload(long seed) {
    var random = new SplittableRandom(seed);
    int size = (int) Math.round(meanSize * (1 + sizeSpread * (2 * random.nextDouble() - 1)));
    int start = json ? JSON_PREFIX.length : 0;
    int end = Math.max(start, json ? size - JSON_SUFFIX.length : size);
    var payload = new byte[json ? end + JSON_SUFFIX.length : end];
    random.nextBytes(payload);
    int textEnd = start + (int) ((end - start) * compressibility);
    for (int index = start; index < textEnd; index += TEXT.length) {
      System.arraycopy(TEXT, 0, payload, index, Math.min(TEXT.length, textEnd - index));
    }
    if (json) {
      for (int index = textEnd; index < end; index++) {
        payload[index] = ALPHABET[payload[index] & (ALPHABET.length - 1)];
      }
      System.arraycopy(JSON_PREFIX, 0, payload, 0, start);
      System.arraycopy(JSON_SUFFIX, 0, payload, end, JSON_SUFFIX.length);
    }
    return payload;
  }
}
