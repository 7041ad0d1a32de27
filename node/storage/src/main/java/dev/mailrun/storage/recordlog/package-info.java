/** The store of run records: appended segments with an index in memory. */
package dev.mailrun.storage.recordlog;
