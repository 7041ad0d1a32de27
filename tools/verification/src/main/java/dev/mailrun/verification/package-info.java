/** Fault runner and history checker for real processes. */
package dev.mailrun.verification;
