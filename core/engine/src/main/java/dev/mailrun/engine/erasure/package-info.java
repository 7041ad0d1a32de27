/** What an erasure keeps of a run, and its messages to the change feed. */
package dev.mailrun.engine.erasure;
