/**
 * Everything that exists only for the stored data of earlier releases. It implements interfaces of
 * the engine and of the store, which do not depend on it.
 */
package dev.mailrun.migration;
