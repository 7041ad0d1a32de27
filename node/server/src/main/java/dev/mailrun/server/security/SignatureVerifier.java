package dev.mailrun.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** Verifies the HMAC-SHA256 signature of a webhook request. Several loops may use one instance. */
public final class SignatureVerifier {
  static final String SIGNATURE_SUFFIX = "-signature";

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
    TIMESTAMPED,
    /**
     * Standard Webhooks: a list of "v1,BASE64", separated by spaces, with the MAC of
     * "ID.SECONDS.BODY". The ID and the timestamp have headers of their own.
     */
    STANDARD
  }

  private final Format format;
  private final String signatureHeader;
  private final String idHeader;
  private final String timestampHeader;

  @SuppressWarnings("ThreadLocalUsage") // A verifier lives as long as its configuration.
  private final ThreadLocal<List<Mac>> macs;

  /** A signature under any of {@code keys} is valid. */
  SignatureVerifier(Format format, String signatureHeader, List<byte[]> keys) {
    this.format = format;
    this.signatureHeader = signatureHeader;
    idHeader = signatureHeader.replaceFirst(SIGNATURE_SUFFIX + "$", "-id");
    timestampHeader = signatureHeader.replaceFirst(SIGNATURE_SUFFIX + "$", "-timestamp");
    macs =
        ThreadLocal.withInitial(
            () -> keys.stream().map(key -> createMac(new SecretKeySpec(key, ALGORITHM))).toList());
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

  /** Returns the header with the signed message ID, or null if the format has none. */
  @Nullable String getIdHeader() {
    return format == Format.STANDARD ? idHeader : null;
  }

  /** Returns the error message for a request that {@link #isValid} refuses. */
  public String describeFailure() {
    String message = "The header " + signatureHeader + " has no valid signature of ";
    String expiry =
        ", or the timestamp is over %d s from the server's time"
            .formatted(TIMESTAMP_TOLERANCE.toSeconds());
    return switch (format) {
      case HEX, BASE64 -> message + "the body";
      case TIMESTAMPED -> message + "the body" + expiry;
      case STANDARD -> message + idHeader + ", " + timestampHeader + " and the body" + expiry;
    };
  }

  /** {@code headers} returns the value for a name, with one char for each byte, or null. */
  public boolean isValid(Function<String, @Nullable String> headers, byte[] body, Instant now) {
    String signature = headers.apply(signatureHeader);
    if (signature == null) {
      return false;
    }
    for (Mac mac : macs.get()) {
      boolean isMatch =
          switch (format) {
            case HEX -> {
              int start = signature.startsWith(HEX_PREFIX) ? HEX_PREFIX.length() : 0;
              yield matchesHex(mac.doFinal(body), signature.substring(start));
            }
            case BASE64 ->
                matches(Base64.getEncoder().encodeToString(mac.doFinal(body)), signature);
            case TIMESTAMPED -> isValidTimestamped(mac, signature.split(",", -1), body, now);
            case STANDARD -> isValidStandard(mac, signature.split(" ", -1), headers, body, now);
          };
      if (isMatch) {
        return true;
      }
    }
    return false;
  }

  private boolean isValidStandard(
      Mac mac,
      String[] signatures,
      Function<String, @Nullable String> headers,
      byte[] body,
      Instant now) {
    String id = headers.apply(idHeader);
    String timestamp = headers.apply(timestampHeader);
    if (id == null || timestamp == null || !isRecent(timestamp, now)) {
      return false;
    }
    mac.update((id + "." + timestamp + ".").getBytes(ISO_8859_1));
    String expected = "v1," + Base64.getEncoder().encodeToString(mac.doFinal(body));
    for (String signature : signatures) {
      if (matches(expected, signature)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isValidTimestamped(Mac mac, String[] parts, byte[] body, Instant now) {
    if (!parts[0].startsWith("t=") || !isRecent(parts[0].substring(2), now)) {
      return false;
    }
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
