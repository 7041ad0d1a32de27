/** Runs the workflow beans of a Spring Boot test on the test kit instead of a cluster. */
package dev.mailrun.spring.test;
