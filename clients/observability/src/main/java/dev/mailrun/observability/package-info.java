/** Interceptors that report the steps and handlers of a worker to OpenTelemetry and Micrometer. */
package dev.mailrun.observability;
