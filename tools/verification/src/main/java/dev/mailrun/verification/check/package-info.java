/** The history checker. It reads record files and never contacts a cluster. */
package dev.mailrun.verification.check;
