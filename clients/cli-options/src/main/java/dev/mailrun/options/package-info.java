/** The command-line options that the client commands and the tools share. */
package dev.mailrun.options;
