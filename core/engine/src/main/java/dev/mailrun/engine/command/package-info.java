/** What the handler of a command implements and may use. */
package dev.mailrun.engine.command;
