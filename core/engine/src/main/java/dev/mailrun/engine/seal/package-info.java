/** Moves the older part of a long run out of its record. */
package dev.mailrun.engine.seal;
