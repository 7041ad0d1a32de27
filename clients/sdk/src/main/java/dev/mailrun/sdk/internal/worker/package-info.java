/**
 * The worker's side of the task protocol, confined to one event loop. Not part of the public API;
 * the simulator and the test kit use {@link WorkerCore}.
 */
package dev.mailrun.sdk.internal.worker;
