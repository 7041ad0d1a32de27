/** The encoding of a record, and the items of a run that are stored outside it. */
package dev.mailrun.engine.item;
