/** The replies of a handler to its events. */
package dev.mailrun.engine.reply;
