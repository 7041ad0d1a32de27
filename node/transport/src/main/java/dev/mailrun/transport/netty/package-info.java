/** The production event loop and network, on Netty. */
package dev.mailrun.transport.netty;
