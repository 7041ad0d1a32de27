/**
 * Executes a handler against its history and turns new calls into commands. It performs no I/O. Not
 * part of the public API.
 */
package dev.mailrun.sdk.internal.replay;
