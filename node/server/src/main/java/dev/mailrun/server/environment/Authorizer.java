package dev.mailrun.server.environment;

/** Maps access tokens to grants. Any thread may call it. */
public interface Authorizer {
  /** Grants every permission to every client, for a node without credentials. */
  Authorizer OPEN = _ -> Grant.ALL;

  /** Returns {@link Grant#NONE} for an unknown or empty token. */
  Grant getGrant(String token);

  /** Returns a number that increases after the grant of some token has changed. */
  default long getVersion() {
    return 0;
  }
}
