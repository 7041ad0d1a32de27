/** The operator's commands, which are clients of the HTTP API. */
package dev.mailrun.cli.client;
