/** Lets an application observe and wrap the handlers and steps of a worker. */
package dev.mailrun.sdk.interceptor;
