/** Decides how the idempotency keys of a run are numbered. */
package dev.mailrun.engine.keyscheme;
