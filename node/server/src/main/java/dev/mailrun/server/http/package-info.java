/**
 * The HTTP API. {@link dev.mailrun.server.http.HttpServer} owns connections and limits, {@link
 * dev.mailrun.server.http.Router} owns routing and access checks, and each {@code *Routes} class
 * translates one group of routes into commands and queries. Everything runs on the node's loop.
 */
package dev.mailrun.server.http;
