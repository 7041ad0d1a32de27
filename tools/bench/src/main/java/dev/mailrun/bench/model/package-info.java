/** What the benchmark sends, and its record of the answers. */
package dev.mailrun.bench.model;
