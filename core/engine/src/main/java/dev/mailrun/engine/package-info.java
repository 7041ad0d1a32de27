/**
 * The state machine of a partition, and the registries of its commands, queries and indexes. Each
 * feature has a package of its own.
 */
package dev.mailrun.engine;
