/** The open-loop generator and its SDK and HTTP senders. */
package dev.mailrun.bench.load;
