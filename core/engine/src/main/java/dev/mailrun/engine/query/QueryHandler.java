package dev.mailrun.engine.query;

import dev.mailrun.engine.command.Permission;
import dev.mailrun.protocol.Query;

/** Everything that a node knows about one kind of query. A handler has no state. */
public sealed interface QueryHandler
    permits RunQueryHandler,
        ListingHandler,
        AcquirePermitsHandler,
        RenewPermitsHandler,
        ReadChangesHandler {
  default Permission getPermission() {
    return Permission.READ;
  }

  default boolean isPermitted(Permission permission, Query query) {
    return permission == getPermission();
  }

  /** Checks the limits that need no state, with {@link Checks}. */
  void validateQuery(Query query);
}
