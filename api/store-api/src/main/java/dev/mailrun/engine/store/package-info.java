/** The tables, readers and write batches that the engine shares with a store. */
package dev.mailrun.engine.store;
