/** The locations to which nodes write backups: a shared directory or an S3-compatible bucket. */
package dev.mailrun.server.objectstore;
