/** The inputs of a command, and the interfaces through which earlier releases change its rules. */
package dev.mailrun.engine.context;
