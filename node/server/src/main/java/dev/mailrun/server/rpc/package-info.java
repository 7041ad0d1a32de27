/** The client port: sessions, authorization, admission and the routing of requests. */
package dev.mailrun.server.rpc;
