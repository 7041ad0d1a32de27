/**
 * The Kafka connector, which forwards records to runs or keys in order, and commits an offset only
 * once every earlier record is in Mailrun or in the dead-letter topic. See journal/kafka.md.
 *
 * <p>The polling thread runs {@link dev.mailrun.kafka.Connector}, an event loop runs {@link
 * dev.mailrun.kafka.Forwarder}, and a third thread runs {@link dev.mailrun.kafka.DeadLetterWriter}.
 * They share one {@link dev.mailrun.kafka.Backlog} for each Kafka partition.
 */
package dev.mailrun.kafka;
