/** The mailrun command. */
package dev.mailrun.cli;
