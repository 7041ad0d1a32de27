/**
 * Replays what earlier releases have recorded. It stays in the SDK permanently, because only a
 * worker has the application's classes, so no node can convert a stored value.
 */
package dev.mailrun.sdk.internal.migration;
