package dev.mailrun.sdk.internal.replay;

import dev.mailrun.protocol.PrintableText;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/** Logs under the name {@code workflow.<name>} with the run ID attached, except while muted. */
final class ReplayLogger extends LegacyAbstractLogger {
  private static final long serialVersionUID = 1;

  private final String runId;
  private final transient Logger delegate;
  private final transient BooleanSupplier muted;

  ReplayLogger(RunIdentity run, BooleanSupplier muted) {
    this.name = "workflow." + run.workflow();
    this.runId = PrintableText.escape(run.runId());
    this.delegate = LoggerFactory.getLogger(name);
    this.muted = muted;
  }

  @Override
  public boolean isTraceEnabled() {
    return isEnabledForLevel(Level.TRACE);
  }

  @Override
  public boolean isDebugEnabled() {
    return isEnabledForLevel(Level.DEBUG);
  }

  @Override
  public boolean isInfoEnabled() {
    return isEnabledForLevel(Level.INFO);
  }

  @Override
  public boolean isWarnEnabled() {
    return isEnabledForLevel(Level.WARN);
  }

  @Override
  public boolean isErrorEnabled() {
    return isEnabledForLevel(Level.ERROR);
  }

  @Override
  public boolean isEnabledForLevel(Level level) {
    return !muted.getAsBoolean() && delegate.isEnabledForLevel(level);
  }

  @Override
  protected String getFullyQualifiedCallerName() {
    return ReplayLogger.class.getName();
  }

  @Override
  protected void handleNormalizedLoggingCall(
      Level level,
      @Nullable Marker marker,
      String pattern,
      Object @Nullable [] arguments,
      @Nullable Throwable cause) {
    String message = MessageFormatter.basicArrayFormat(pattern, arguments);
    var event = delegate.atLevel(level).addKeyValue("runId", runId).setCause(cause);
    if (marker != null) {
      event = event.addMarker(marker);
    }
    event.log(PrintableText.escape(String.valueOf(message)));
  }
}
