/** The compressed blocks that hold the older entries and payloads of a long run. */
package dev.mailrun.engine.block;
