/** The exit codes, errors, units and terminal handling that all commands share. */
package dev.mailrun.cli.common;
