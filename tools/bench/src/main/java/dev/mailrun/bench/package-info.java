/** Open-loop load generator that checks every answer. */
package dev.mailrun.bench;
