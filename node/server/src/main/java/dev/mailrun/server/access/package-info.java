/** Confines the requests and answers of a token to its prefix, on the client and HTTP ports. */
package dev.mailrun.server.access;
