/** The interfaces through which nodes send each other messages. */
package dev.mailrun.transport.peer;
