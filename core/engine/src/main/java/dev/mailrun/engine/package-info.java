/** Run state machine. */
package dev.mailrun.engine;
