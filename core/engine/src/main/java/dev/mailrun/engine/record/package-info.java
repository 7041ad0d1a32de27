/** The decoded state of one run, with its identifiers and results. */
package dev.mailrun.engine.record;
