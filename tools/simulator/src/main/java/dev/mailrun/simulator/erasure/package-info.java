/** Runs with a marker in each kind of data, and the search of files for those markers. */
package dev.mailrun.simulator.erasure;
