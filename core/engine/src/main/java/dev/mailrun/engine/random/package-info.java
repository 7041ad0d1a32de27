/** Derives the seed from which the workers of a run draw its random values. */
package dev.mailrun.engine.random;
