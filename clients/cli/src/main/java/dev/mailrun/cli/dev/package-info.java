/** A local cluster of separate processes, and the demo that runs on it. */
package dev.mailrun.cli.dev;
