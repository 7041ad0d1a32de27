/** Credentials: certificates, access tokens and webhook secrets, and the files that hold them. */
package dev.mailrun.server.security;
