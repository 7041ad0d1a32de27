/** The data directory of a node, and the files that show its age. */
package dev.mailrun.storage.directory;
