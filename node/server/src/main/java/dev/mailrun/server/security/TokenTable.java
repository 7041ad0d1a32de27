package dev.mailrun.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.mailrun.engine.command.Permission;
import dev.mailrun.server.environment.Authorizer;
import dev.mailrun.server.environment.Grant;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The permissions of access tokens, by the SHA-256 hash of the token. A token has 256 random bits,
 * so an unsalted fast hash cannot be reversed, and the duration of a lookup reveals nothing useful.
 *
 * <p>The file has one line for each token: {@code NAME = sha256:HASH [prefix=PREFIX] RIGHT,RIGHT}.
 * The rights come last, so that a truncated line grants no more than the whole one.
 */
public final class TokenTable implements Authorizer {
  private static final int TOKEN_BYTES = 32;
  private static final Pattern ENTRY =
      Pattern.compile("sha256:([0-9a-f]{64})\\s+(?:prefix=(\\S*)\\s+)?(.+)");

  /** The ID of a follow-up run keeps the first 120 characters of its predecessor's. */
  private static final Pattern PREFIX =
      Pattern.compile("(?![\"'`\\p{Pi}\\p{Pf}])[^\\p{Z}\\p{C}]{1,64}");

  /** Every HTTP request hashes a token, and creating a digest takes longer than using it. */
  private static final ThreadLocal<MessageDigest> DIGESTS =
      ThreadLocal.withInitial(TokenTable::createDigest);

  private final Reloadable<Map<String, Grant>> grantsByHash;

  TokenTable(Path file, String nodeToken) throws IOException {
    if (nodeToken.length() < TOKEN_BYTES) {
      throw new IllegalArgumentException(
          CredentialsDirectory.NODE_TOKEN + " must have at least " + TOKEN_BYTES + " characters");
    }
    grantsByHash = new Reloadable<>("tokens", List.of(file), () -> readGrants(file, nodeToken));
  }

  private static Map<String, Grant> readGrants(Path file, String nodeToken) throws IOException {
    Map<String, Grant> grants = new HashMap<>();
    for (SettingsFile.Entry entry : SettingsFile.read(file)) {
      var matcher = ENTRY.matcher(entry.value());
      if (!matcher.matches()) {
        throw entry.createError("expected NAME = sha256:HASH [prefix=PREFIX] RIGHT,RIGHT");
      }
      try {
        Set<Permission> permissions = parsePermissions(matcher.group(3));
        String prefix = matcher.group(2);
        checkPrefix(prefix, permissions);
        Grant grant = createGrant(entry.name(), permissions, prefix == null ? "" : prefix);
        Grant earlier = grants.put(matcher.group(1), grant);
        if (earlier != null) {
          throw new IllegalArgumentException(
              "the token '" + earlier.name() + "' has this hash too");
        }
      } catch (IllegalArgumentException e) {
        throw entry.createError(String.valueOf(e.getMessage()));
      }
    }
    grants.put(hashToken(nodeToken), Grant.ALL);
    return grants;
  }

  Reloadable<?> getSource() {
    return grantsByHash;
  }

  @Override
  public Grant getGrant(String token) {
    return grantsByHash.get().getOrDefault(hashToken(token), Grant.NONE);
  }

  @Override
  public long getVersion() {
    return grantsByHash.getVersion();
  }

  /** Parses a comma-separated list of the permissions that an operator can grant. */
  public static Set<Permission> parsePermissions(String list) {
    Set<Permission> permissions = EnumSet.noneOf(Permission.class);
    for (String name : list.split(",", -1)) {
      permissions.add(
          switch (name.strip()) {
            case "send" -> Permission.SEND;
            case "worker" -> Permission.WORKER;
            case "read" -> Permission.READ;
            case "operate" -> Permission.OPERATE;
            case "metrics" -> Permission.METRICS;
            case "admin" -> Permission.ADMIN;
            default ->
                throw new IllegalArgumentException(
                    "Unknown right '"
                        + name
                        + "'; expected send, worker, read, operate, metrics or admin");
          });
    }
    return permissions;
  }

  /**
   * An empty {@code prefix} is invalid, so that an unset shell variable creates no unconfined
   * token.
   */
  static void checkPrefix(@Nullable String prefix, Set<Permission> permissions) {
    if (prefix == null) {
      return;
    }
    if (!PREFIX.matcher(prefix).matches()) {
      throw new IllegalArgumentException(
          "A prefix must have 1 to 64 characters, without quotes around them, spaces or control characters");
    }
    if (permissions.contains(Permission.ADMIN) || permissions.contains(Permission.METRICS)) {
      throw new IllegalArgumentException(
          "A token with a prefix cannot have the right admin or metrics");
    }
  }

  static String generateToken() {
    byte[] bytes = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(bytes);
    return "mr1_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  static String formatLine(
      String name, String token, Set<Permission> permissions, @Nullable String prefix) {
    String names =
        permissions.stream()
            .sorted()
            .map(permission -> permission.name().toLowerCase(Locale.ROOT))
            .collect(joining(","));
    return name
        + " = sha256:"
        + hashToken(token)
        + (prefix == null ? " " : " prefix=" + prefix + " ")
        + names
        + "\n";
  }

  /** Adds the permissions that {@code listed} implies. */
  private static Grant createGrant(String name, Set<Permission> listed, String prefix) {
    Set<Permission> permissions =
        listed.contains(Permission.ADMIN)
            ? EnumSet.complementOf(EnumSet.of(Permission.NODE))
            : EnumSet.copyOf(listed);
    if (listed.contains(Permission.READ) && prefix.isEmpty()) {
      permissions.add(Permission.METRICS);
    }
    return new Grant(name, permissions, prefix);
  }

  private static String hashToken(String token) {
    return HexFormat.of().formatHex(DIGESTS.get().digest(token.getBytes(UTF_8)));
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every Java platform provides SHA-256", e);
    }
  }
}
