/** What the sidecar needs beyond the public API to run a handler in another language. */
package dev.mailrun.sdk.internal.foreign;
