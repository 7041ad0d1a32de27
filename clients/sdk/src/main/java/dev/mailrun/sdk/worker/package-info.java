/** Hosts workflows in a process. Start with {@link Worker#builder}. */
package dev.mailrun.sdk.worker;
