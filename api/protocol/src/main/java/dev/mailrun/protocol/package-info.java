/** Wire and log messages, slots and limits. */
package dev.mailrun.protocol;
