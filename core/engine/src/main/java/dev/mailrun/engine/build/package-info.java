/** The builds that may have lost tasks of a partition. */
package dev.mailrun.engine.build;
