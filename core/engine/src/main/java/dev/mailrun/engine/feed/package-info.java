/** A partition's part of the change feed. */
package dev.mailrun.engine.feed;
