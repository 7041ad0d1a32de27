/** Compares the state of every run with the record of what was sent. */
package dev.mailrun.bench.check;
