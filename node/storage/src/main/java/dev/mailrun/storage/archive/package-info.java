/** Keeps the rows of archived runs in immutable, sorted, compressed files. */
package dev.mailrun.storage.archive;
