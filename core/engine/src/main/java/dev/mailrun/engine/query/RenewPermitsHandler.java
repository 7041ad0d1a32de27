package dev.mailrun.engine.query;

import dev.mailrun.engine.command.Checks;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.limit.PermitRequests;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.RenewPermits;

/** Checks a worker's renewal of permits. A leader keeps it in its memory, and reads no run. */
public final class RenewPermitsHandler implements QueryHandler {
  @Override
  public Permission getPermission() {
    return Permission.WORKER;
  }

  @Override
  public void validateQuery(Query query) {
    RenewPermits request = query.getRenewPermits();
    PermitRequests.checkLimit(request.getLimit());
    Checks.check(request.getLimit().hasCount(), "limit is not a concurrency limit");
    Checks.check(
        query.getRunId().equals(request.getLimit().getName()), "runId is not the limit's name");
    Checks.check(request.getHeldCount() > 0, "heldCount must be positive");
  }
}
