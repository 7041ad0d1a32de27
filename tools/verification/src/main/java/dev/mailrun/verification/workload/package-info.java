/** Senders and handlers that record every request, answer and observation. */
package dev.mailrun.verification.workload;
