/**
 * A worker for one host, a process whose workflows are in another language. It forwards the host's
 * calls to the SDK's {@code WorkflowContext}. docs/reference/sidecar-protocol.md has the messages.
 */
package dev.mailrun.sidecar;
