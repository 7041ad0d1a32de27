/** JUnit extensions for the tests of the other modules. */
package dev.mailrun.testing;
