/** The promises that the checkers judge. */
package dev.mailrun.verification.promise;
