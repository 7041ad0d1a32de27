/** The identities and outcomes of child runs. */
package dev.mailrun.engine.child;
