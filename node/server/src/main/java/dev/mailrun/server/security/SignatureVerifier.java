package dev.mailrun.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Verifies the HMAC-SHA256 signature of a webhook request. Several loops may use one instance. */
public final class SignatureVerifier {
  private static final String ALGORITHM = "HmacSHA256";
  private static final String HEX_PREFIX = "sha256=";
  private static final Duration TIMESTAMP_TOLERANCE = Duration.ofMinutes(5);

  /** The form of the signature header. */
  public enum Format {
    /** The MAC of the body in hexadecimal, optionally after "sha256=". */
    HEX,
    /** The MAC of the body in Base64. */
    BASE64,
    /** "t=SECONDS,v1=HEX", where HEX is the MAC of SECONDS, a period and the body. */
    TIMESTAMPED
  }

  private final Format format;

  @SuppressWarnings("ThreadLocalUsage") // A verifier lives as long as its process.
  private final ThreadLocal<Mac> macs;

  SignatureVerifier(Format format, String secret) {
    this.format = format;
    var key = new SecretKeySpec(secret.getBytes(UTF_8), ALGORITHM);
    macs = ThreadLocal.withInitial(() -> createMac(key));
  }

  private static Mac createMac(SecretKeySpec key) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every Java platform provides " + ALGORITHM, e);
    }
  }

  public boolean isValid(String signature, byte[] body, Instant now) {
    Mac mac = macs.get();
    return switch (format) {
      case HEX -> {
        int start = signature.startsWith(HEX_PREFIX) ? HEX_PREFIX.length() : 0;
        yield matchesHex(mac.doFinal(body), signature.substring(start));
      }
      case BASE64 -> matches(Base64.getEncoder().encodeToString(mac.doFinal(body)), signature);
      case TIMESTAMPED -> isValidTimestamped(signature.split(",", -1), body, now);
    };
  }

  private boolean isValidTimestamped(String[] parts, byte[] body, Instant now) {
    if (!parts[0].startsWith("t=") || !isRecent(parts[0].substring(2), now)) {
      return false;
    }
    Mac mac = macs.get();
    mac.update((parts[0].substring(2) + ".").getBytes(UTF_8));
    byte[] expected = mac.doFinal(body);
    // A sender that is rotating its secret lists one signature for each secret.
    for (String part : parts) {
      if (part.startsWith("v1=") && matchesHex(expected, part.substring(3))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isRecent(String epochSeconds, Instant now) {
    try {
      long seconds = Long.parseLong(epochSeconds);
      return seconds >= now.minus(TIMESTAMP_TOLERANCE).getEpochSecond()
          && seconds <= now.plus(TIMESTAMP_TOLERANCE).getEpochSecond();
    } catch (NumberFormatException e) {
      return false;
    }
  }

  private static boolean matchesHex(byte[] expected, String actual) {
    return matches(HexFormat.of().formatHex(expected), actual.toLowerCase(Locale.ROOT));
  }

  private static boolean matches(String expected, String actual) {
    return MessageDigest.isEqual(expected.getBytes(UTF_8), actual.getBytes(UTF_8));
  }
}
