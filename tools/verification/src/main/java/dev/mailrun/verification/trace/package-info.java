/** The record files that connect the workload to the checker. */
package dev.mailrun.verification.trace;
