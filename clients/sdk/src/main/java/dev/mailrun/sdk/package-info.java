/** Java client and worker. */
package dev.mailrun.sdk;
