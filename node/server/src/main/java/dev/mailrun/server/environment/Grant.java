package dev.mailrun.server.environment;

import dev.mailrun.engine.command.Permission;
import java.util.EnumSet;
import java.util.Set;

/**
 * What an access token may do.
 *
 * @param name the name under which the change feed shows the token's operations, or ""
 * @param prefix the start of each run ID, key, workflow and limit that it may use, or ""
 */
public record Grant(String name, Set<Permission> permissions, String prefix) {
  /** That of an unknown token. */
  public static final Grant NONE = of(Set.of());

  public static final Grant ALL = of(EnumSet.allOf(Permission.class));

  public static Grant of(Set<Permission> permissions) {
    return new Grant("", permissions, "");
  }

  public boolean hasPermission(Permission permission) {
    return permissions.contains(permission);
  }
}
