// Lists the runs of a search and sends them in paced batches, without any user interface.

import {describeDoubt, isRefusalCode, isRetryableStatus, postJson, requestJson} from './api.js';

/** A browser opens six connections to a host. Each shard alternates a page and its batch. */
const SHARD_COUNT = 4;
const MAX_BATCH_SIZE = 250;
const MAX_PAGE_SIZE = 1000;
const MAX_ATTEMPT_COUNT = 10;
const FIRST_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 3000;

/**
 * Passes each page of the runs that match the query `listing` to `handlePage`, at up to `rate` runs a
 * second. After `signal` aborts or a call fails, it only waits for the calls in progress.
 */
export async function visitRuns({listing, rate = Infinity, signal}, handlePage) {
  const pageSize =
    rate === Infinity ? MAX_PAGE_SIZE : Math.min(Math.ceil(rate / 10), MAX_BATCH_SIZE);
  const failure = new AbortController();
  const stop = AbortSignal.any([signal, failure.signal]);
  let nextStartTime = 0;

  async function visitShard(query) {
    let pageToken = '';
    while (pageToken != null && !stop.aborted) {
      const options = {query: {...query, pageSize, pageToken}};
      const page = await retryRequest(() => requestJson(['v1', 'runs'], options), stop);
      const startTime = Math.max(nextStartTime, performance.now());
      nextStartTime = startTime + (1000 * page.runs.length) / rate;
      await sleep(startTime - performance.now(), stop);
      if (!stop.aborted) {
        const {stateMachineVersion} = page;
        const runs = page.runs.map((run) => ({...run, stateMachineVersion}));
        await handlePage(runs, stop);
      }
      pageToken = page.nextPageToken;
    }
  }

  await Promise.all(
    Array.from({length: SHARD_COUNT}, (_, index) =>
      visitShard({...listing, shard: `${index}/${SHARD_COUNT}`}).catch((error) =>
        failure.abort(error),
      ),
    ),
  );
  failure.signal.throwIfAborted();
}

/**
 * Calls `handleResult(run, result)` for each of `runs`. It repeats those with a retryable result,
 * so the action at `path` must be idempotent, or `createBody` must return preconditions.
 */
export async function applyBatch({path, runs, createBody, signal}, handleResult) {
  // A delayed attempt then cannot undo a later hold or release.
  const headers = {'Idempotency-Key': crypto.getRandomValues(new Uint32Array(4)).join('-')};
  let remaining = runs;
  const runsInDoubt = new Set();
  for (let attempt = 1; remaining.length > 0; attempt++) {
    const body = {runs: remaining.map((run) => ({runId: run.runId, ...createBody(run)}))};
    const sendBatch = () =>
      postJson(['v1', 'run-batches', ...path.split('/')], body, headers).catch((error) => {
        if (!error.isRefusal) {
          remaining.forEach((run) => runsInDoubt.add(run));
        } else if (remaining.some((run) => runsInDoubt.has(run))) {
          error.message = describeDoubt(error.message);
        }
        throw error;
      });
    const {results} = await retryRequest(sendBatch, signal);
    const isRepeated =
      results.some(({status}) => isRetryableStatus(status)) && (await backOff(attempt, signal));
    const sent = remaining;
    remaining = [];
    results.forEach((result, index) => {
      const run = sent[index];
      if (isRefusalCode(result.code) && runsInDoubt.has(run)) {
        result.detail = describeDoubt(result.detail);
      } else if (result.code != null && !isRefusalCode(result.code)) {
        runsInDoubt.add(run);
      }
      result.isInDoubt = runsInDoubt.has(run) && !body.runs[index].dryRun;
      if (isRepeated && isRetryableStatus(result.status)) {
        remaining.push(run);
      } else {
        handleResult(run, result);
      }
    });
  }
}

async function retryRequest(sendAttempt, signal) {
  for (let attempt = 1; ; attempt++) {
    try {
      return await sendAttempt();
    } catch (error) {
      if (!error.isRetryable || !(await backOff(attempt, signal))) {
        throw error;
      }
    }
  }
}

/** Returns whether another attempt may follow. */
async function backOff(attempt, signal) {
  if (attempt === MAX_ATTEMPT_COUNT) {
    return false;
  }
  const maxMs = Math.min(FIRST_BACKOFF_MS * 2 ** attempt, MAX_BACKOFF_MS);
  await sleep(maxMs * (0.5 + Math.random() / 2), signal);
  return !signal.aborted;
}

/** Uses no timer without a delay, because browsers throttle the timers of hidden tabs. */
async function sleep(delayMs, signal) {
  if (delayMs > 0 && !signal.aborted) {
    const end = AbortSignal.any([signal, AbortSignal.timeout(Math.ceil(delayMs))]);
    await new Promise((resolve) => end.addEventListener('abort', resolve));
  }
}
