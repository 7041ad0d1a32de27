/** The identities and outcomes of child runs, and their cancellation by the parent. */
package dev.mailrun.engine.child;
