/**
 * Configures the client and the worker of a Spring Boot application from its beans and properties.
 */
package dev.mailrun.spring;
