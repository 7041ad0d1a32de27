/** The handlers of queries: reads of one run, and listings. */
package dev.mailrun.engine.query;
