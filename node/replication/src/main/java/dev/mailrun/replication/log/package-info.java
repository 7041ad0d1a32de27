/** The entries and durable state of each group within the node's shared log. */
package dev.mailrun.replication.log;
