package dev.mailrun.engine.query;

import dev.mailrun.engine.command.Checks;
import dev.mailrun.engine.command.Permission;
import dev.mailrun.engine.limit.PermitRequests;
import dev.mailrun.protocol.AcquirePermits;
import dev.mailrun.protocol.Query;
import dev.mailrun.protocol.StepLimits;

/** Checks a request for permits. A leader answers it from its memory, and reads no run. */
public final class AcquirePermitsHandler implements QueryHandler {
  @Override
  public Permission getPermission() {
    return Permission.NODE;
  }

  @Override
  public void validateQuery(Query query) {
    AcquirePermits request = query.getAcquirePermits();
    PermitRequests.checkLimit(request.getLimit());
    Checks.check(
        query.getRunId().equals(request.getLimit().getName()), "runId is not the limit's name");
    Checks.checkName("requesterId", request.getRequesterId());
    Checks.checkCount("queueTimes", request.getQueueTimesCount(), StepLimits.MAX_REQUESTED_PERMITS);
    Checks.check(request.getHeldCount() >= 0, "heldCount must not be negative");
  }
}
