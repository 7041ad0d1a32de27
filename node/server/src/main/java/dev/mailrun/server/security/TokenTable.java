package dev.mailrun.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.mailrun.engine.command.Permission;
import dev.mailrun.server.environment.Authorizer;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The permissions of access tokens, by the SHA-256 hash of the token. A token has 256 random bits,
 * so an unsalted fast hash cannot be reversed, and the duration of a lookup reveals nothing useful.
 *
 * <p>The file has one line for each token: {@code NAME = sha256:HASH RIGHT,RIGHT}.
 */
public final class TokenTable implements Authorizer {
  private static final int TOKEN_BYTES = 32;
  private static final Pattern ENTRY = Pattern.compile("sha256:([0-9a-f]{64})\\s+(.+)");

  /** Every HTTP request hashes a token, and creating a digest takes longer than using it. */
  private static final ThreadLocal<MessageDigest> DIGESTS =
      ThreadLocal.withInitial(TokenTable::createDigest);

  private final Map<String, Set<Permission>> permissionsByHash = new HashMap<>();

  private final Map<String, String> namesByHash = new HashMap<>();

  private TokenTable() {}

  static TokenTable load(Path file, String nodeToken) throws IOException {
    if (nodeToken.length() < TOKEN_BYTES) {
      throw new IllegalArgumentException(
          CredentialsDirectory.NODE_TOKEN + " must have at least " + TOKEN_BYTES + " characters");
    }
    var table = new TokenTable();
    for (SettingsFile.Entry entry : SettingsFile.read(file)) {
      var matcher = ENTRY.matcher(entry.value());
      if (!matcher.matches()) {
        throw entry.createError("expected NAME = sha256:HASH RIGHT,RIGHT");
      }
      table.namesByHash.put(matcher.group(1), entry.name());
      try {
        table.permissionsByHash.put(
            matcher.group(1), expandPermissions(parsePermissions(matcher.group(2))));
      } catch (IllegalArgumentException e) {
        throw entry.createError(String.valueOf(e.getMessage()));
      }
    }
    table.permissionsByHash.put(hashToken(nodeToken), Set.of(Permission.values()));
    return table;
  }

  @Override
  public Set<Permission> getPermissions(String token) {
    return permissionsByHash.getOrDefault(hashToken(token), Set.of());
  }

  @Override
  public String getTokenName(String token) {
    return namesByHash.getOrDefault(hashToken(token), "");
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
            case "admin" -> Permission.ADMIN;
            default ->
                throw new IllegalArgumentException(
                    "Unknown right '" + name + "'; expected send, worker, read or admin");
          });
    }
    return permissions;
  }

  static String generateToken() {
    byte[] bytes = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(bytes);
    return "mr1_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  static String formatLine(String name, String token, Set<Permission> permissions) {
    String names =
        permissions.stream()
            .sorted()
            .map(permission -> permission.name().toLowerCase(Locale.ROOT))
            .collect(joining(","));
    return name + " = sha256:" + hashToken(token) + " " + names + "\n";
  }

  private static Set<Permission> expandPermissions(Set<Permission> permissions) {
    return permissions.contains(Permission.ADMIN)
        ? EnumSet.complementOf(EnumSet.of(Permission.NODE))
        : permissions;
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
