package dev.mailrun.server.rpc;

import java.util.EnumSet;
import java.util.Set;

/** Maps access tokens to rights. */
public interface Authorizer {
  /** Grants every right to every client, for a node without credentials. */
  Authorizer OPEN = _ -> EnumSet.allOf(Right.class);

  /** Returns no rights for an unknown or empty token. */
  Set<Right> getRights(String token);
}
