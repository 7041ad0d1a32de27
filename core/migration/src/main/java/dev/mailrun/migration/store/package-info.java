/** Converts the files of an earlier release's store, before the store opens. */
package dev.mailrun.migration.store;
