/** In-process engine with a manual clock, and a history replayer. */
package dev.mailrun.testkit;
