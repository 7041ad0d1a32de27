/** The workload of claims, subscriptions and sends to keys, and its checker. */
package dev.mailrun.simulator.key;
