/** The write-behind cache of runs, and the prefetching of their items. */
package dev.mailrun.engine.cache;
