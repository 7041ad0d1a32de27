package dev.mailrun.storage;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Identifies a key of the record log: its slot, and 96 bits of its salted SHA-256 digest. */
record Fingerprint(int slot, long high, int low) {
  private static final ThreadLocal<MessageDigest> DIGEST =
      ThreadLocal.withInitial(Fingerprint::createDigest);

  static Fingerprint compute(long salt, byte[] key) {
    byte[] input = ByteBuffer.allocate(Long.BYTES + key.length).putLong(salt).put(key).array();
    ByteBuffer digest = ByteBuffer.wrap(DIGEST.get().digest(input));
    return new Fingerprint(decodeSlot(key), digest.getLong(), digest.getInt());
  }

  /** Returns the first two bytes of {@code key}, which is padded with zeros if it is shorter. */
  static int decodeSlot(byte[] key) {
    return (key.length > 0 ? Byte.toUnsignedInt(key[0]) << Byte.SIZE : 0)
        | (key.length > 1 ? Byte.toUnsignedInt(key[1]) : 0);
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }
}
