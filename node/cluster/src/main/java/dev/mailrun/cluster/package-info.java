/** The interfaces and settings that a cluster member shares with its node. */
package dev.mailrun.cluster;
