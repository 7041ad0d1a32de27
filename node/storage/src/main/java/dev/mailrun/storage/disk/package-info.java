/** Files and their checksums, on a file system or in memory. */
package dev.mailrun.storage.disk;
