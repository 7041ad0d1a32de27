package dev.mailrun.server.environment;

import dev.mailrun.engine.command.Permission;
import java.util.EnumSet;
import java.util.Set;

/** Maps access tokens to permissions. */
public interface Authorizer {
  /** Grants every permission to every client, for a node without credentials. */
  Authorizer OPEN = _ -> EnumSet.allOf(Permission.class);

  /** Returns no permissions for an unknown or empty token. */
  Set<Permission> getPermissions(String token);

  /** Returns the name under which the change feed shows the operations of {@code token}, or "". */
  default String getTokenName(String token) {
    return "";
  }
}
