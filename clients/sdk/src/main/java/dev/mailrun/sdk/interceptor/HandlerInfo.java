package dev.mailrun.sdk.interceptor;

import java.util.Map;

/**
 * The run of a handler.
 *
 * @param headers those of the run's start
 */
public record HandlerInfo(String runId, String workflow, Map<String, String> headers) {}
