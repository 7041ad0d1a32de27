package dev.mailrun.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Derives a run's seed from the cluster's secret, and the run's random values from that seed. An
 * instance is confined to one thread at a time. See journal/restored-random-values.md.
 */
public final class RandomSeeds {
  /** The size of a secret and of a result. Half of a SHA-256 digest cannot be extended. */
  public static final int SEED_BYTES = 16;

  private final MessageDigest digest;

  public RandomSeeds() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }

  /** Returns a value that nobody can compute without {@code secret}. */
  public ByteString deriveSeed(ByteString secret, long number, String name) {
    byte[] nameBytes = name.getBytes(UTF_8);
    ByteBuffer input = ByteBuffer.allocate(secret.size() + Long.BYTES + nameBytes.length);
    secret.copyTo(input);
    input.putLong(number).put(nameBytes);
    return ByteString.copyFrom(digest.digest(input.array()), 0, SEED_BYTES);
  }
}
