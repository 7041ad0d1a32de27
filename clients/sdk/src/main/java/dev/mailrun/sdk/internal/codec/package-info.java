/** Strict JSON mapping, and the conversion of values to wire payloads. Not public API. */
package dev.mailrun.sdk.internal.codec;
