/** Example workflows. */
package dev.mailrun.examples;
