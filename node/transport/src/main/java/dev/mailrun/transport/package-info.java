/** Event loop, framed connections and request routing. */
package dev.mailrun.transport;
