// Derives rates and quantiles from successive scrapes of the node's Prometheus metrics.

import {sendRequest} from './api.js';

/** A scrape needs no other node, so a timeout means that the serving node is unresponsive. */
const SCRAPE_TIMEOUT_MS = 3000;

/** Returns the time of the scrape, and a map from each series, with its labels, to its value. */
export async function scrapeMetrics() {
  const text = await (await sendRequest(['metrics'], {timeoutMs: SCRAPE_TIMEOUT_MS})).text();
  const values = new Map();
  for (const [, series, value] of text.matchAll(/^(mailrun_.*) (\S+)$/gm)) {
    values.set(series, Number(value));
  }
  return {time: performance.now(), values};
}

/** Returns the increase per second of all counters that match `pattern`. */
export function computeRate(previous, current, pattern) {
  const increase = listIncreases(previous, current, pattern).reduce(
    (sum, entry) => sum + entry.increase,
    0,
  );
  return (increase * 1000) / (current.time - previous.time);
}

/** Returns milliseconds, interpolated within a histogram bucket, or null without observations. */
export function computeQuantile(previous, current, timerName, quantile) {
  const pattern = new RegExp(`^${timerName}_seconds_bucket\\{le="(.*)"\\}$`);
  const buckets = listIncreases(previous, current, pattern);
  const rank = quantile * (buckets.at(-1)?.increase ?? 0);
  if (rank === 0) {
    return null;
  }
  let lower = {bound: 0, count: 0};
  for (const {match, increase} of buckets.slice(0, -1)) {
    const bound = Number(match[1]) * 1000;
    if (increase >= rank) {
      return (
        lower.bound + ((bound - lower.bound) * (rank - lower.count)) / (increase - lower.count)
      );
    }
    lower = {bound, count: increase};
  }
  return lower.bound;
}

/** A counter that fell belongs to a node that restarted, and counts as unchanged. */
function listIncreases(previous, current, pattern) {
  return [...current.values]
    .map(([series, value]) => ({
      match: series.match(pattern),
      increase: Math.max(0, value - (previous.values.get(series) ?? 0)),
    }))
    .filter(({match}) => match);
}
