package dev.mailrun.sdk.internal.worker;

import dev.mailrun.protocol.TaskToken;

/** The node that has assigned a task to this worker, and the token that it accepts for it. */
record TaskAssignment(NodeSession session, TaskToken token) {}
