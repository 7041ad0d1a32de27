/** Reopens a failed run at an earlier position of its history, unless that repeats an effect. */
package dev.mailrun.engine.reset;
