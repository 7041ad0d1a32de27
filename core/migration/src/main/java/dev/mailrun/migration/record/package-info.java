/** Converts the runs that earlier releases stored. */
package dev.mailrun.migration.record;
