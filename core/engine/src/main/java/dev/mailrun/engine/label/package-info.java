/** The labels of a run: their validation, their changes and their index. */
package dev.mailrun.engine.label;
