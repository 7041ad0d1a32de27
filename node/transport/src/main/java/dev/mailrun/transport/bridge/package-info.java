/** Connections whose sockets are on other loops than their handlers. */
package dev.mailrun.transport.bridge;
