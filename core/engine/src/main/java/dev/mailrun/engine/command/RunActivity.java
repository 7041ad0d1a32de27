package dev.mailrun.engine.command;

import dev.mailrun.protocol.Failure;
import dev.mailrun.protocol.RunStatus;
import org.jspecify.annotations.Nullable;

/**
 * What one command has done that an operator monitors. The engine only reports it, because it also
 * executes on followers and in replays.
 *
 * @param closedStatus unspecified unless the command has closed the run
 * @param timeoutCount the waits for events or children that have timed out
 * @param failure why the run has failed or, with {@code failedTask}, why its task has
 */
public record RunActivity(
    String workflow,
    boolean started,
    RunStatus closedStatus,
    int timeoutCount,
    int stepFailureCount,
    boolean failedTask,
    @Nullable Failure failure) {}
