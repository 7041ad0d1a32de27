/** The boundary between the client and its transport. It is not a stable API. */
package dev.mailrun.sdk.internal.client;
