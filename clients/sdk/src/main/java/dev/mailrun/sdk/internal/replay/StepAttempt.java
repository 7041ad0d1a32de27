package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.Permit;
import dev.mailrun.protocol.StepEntry;
import dev.mailrun.sdk.interceptor.WorkerInterceptor;
import dev.mailrun.sdk.internal.foreign.ForeignAttempt;
import dev.mailrun.sdk.workflow.StepContext;
import dev.mailrun.sdk.workflow.TerminalException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One execution of a step's function, on any thread. */
final class StepAttempt implements StepContext, ForeignAttempt {
  private final StepBranch branch;
  private final StepSignals signals;
  private final boolean cancellable;
  private final Map<String, String> headers;
  private final TaskOwner owner;
  private volatile boolean timedOut;
  private volatile boolean interrupted;
  private volatile OptionalLong startNanos = OptionalLong.empty();

  StepAttempt(
      StepBranch branch,
      StepSignals signals,
      boolean cancellable,
      Map<String, String> headers,
      TaskOwner owner) {
    this.headers = headers;
    this.owner = owner;
    this.branch = branch;
    this.signals = signals;
    this.cancellable = cancellable;
  }

  @Override
  public String runId() {
    return branch.run().runId();
  }

  @Override
  public String workflow() {
    return branch.run().workflow();
  }

  @Override
  public String stepName() {
    return branch.step().name();
  }

  @Override
  public Map<String, String> headers() {
    return headers;
  }

  @Override
  public String idempotencyKey() {
    return StepKeys.formatKey(branch.run(), branch.step().name(), branch.keyIndex());
  }

  @Override
  public int attempt() {
    return branch.attempt();
  }

  @Override
  public boolean isCancellationRequested() {
    return signals.isCancellationRequested();
  }

  @Override
  public boolean isAborted() {
    return timedOut || interrupted || signals.isAborted();
  }

  StepBranch getBranch() {
    return branch;
  }

  /** Performs the attempt. Only an {@link Error} and the failure of a round trip propagate. */
  StepEntry execute(List<WorkerInterceptor> interceptors) {
    if (!signals.enterStep(cancellable)) {
      return branch.createCancellation("the attempt was not started");
    }
    Object result;
    try (var unused = MdcScope.open(runId(), workflow(), stepName())) {
      if (branch.step().options().rateLimit() != null && owner.isPermitExpired()) {
        return branch.createPermitExpiry();
      }
      result = callFunction(interceptors, 0);
    } catch (PermitExpiredException e) {
      return branch.createPermitExpiry();
    } catch (TerminalException e) {
      return branch.createFailure(e, false);
    } catch (Exception e) {
      return cancellable && isCancellationRequested()
          ? branch.createCancellation("the attempt ended with " + Failures.describeThrowable(e))
          : branch.createFailure(e, true);
    } finally {
      signals.exitStep();
    }
    return branch.createSuccess(result);
  }

  private @Nullable Object callFunction(List<WorkerInterceptor> interceptors, int index)
      throws Exception {
    return index == interceptors.size()
        ? branch.step().function().execute(this)
        : interceptors.get(index).interceptStep(this, () -> callFunction(interceptors, index + 1));
  }

  @Override
  public OptionalLong getPermitExpiryNanos() {
    Permit permit = owner.getTask().getPermit();
    return branch.step().options().rateLimit() != null && permit.hasExpiresAtNanos()
        ? OptionalLong.of(permit.getExpiresAtNanos())
        : OptionalLong.empty();
  }

  @Override
  public boolean suspendTimeout() {
    startNanos = OptionalLong.empty();
    return branch.step().options().attemptTimeout() != null;
  }

  @Override
  public void markStarted(long nowNanos) {
    startNanos = OptionalLong.of(nowNanos);
  }

  /** Returns empty while the attempt waits for a thread. */
  OptionalLong getStartNanos() {
    return startNanos;
  }

  /** Discards the attempt's result, which may be partial once it has seen {@link #isAborted}. */
  void markInterrupted() {
    interrupted = true;
  }

  boolean isInterrupted() {
    return interrupted;
  }

  void markTimedOut() {
    timedOut = true;
  }
}
