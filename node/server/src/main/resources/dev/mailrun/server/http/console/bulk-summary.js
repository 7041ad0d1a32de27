// Counts the results of a bulk action, and groups its refusals by reason.

import {createElement, createRunLink, createTable, joinWithCommas} from './dom.js';
import {formatNumber} from './format.js';

const MAX_REASON_COUNT = 20;
const MAX_EXAMPLE_COUNT = 3;

/** The run has closed or expired since it was listed. */
const SKIPPED_CODES = ['run_closed', 'run_not_found'];

/** The parts of a reason that differ from run to run. */
const VARIABLE_PARTS = / at position \d+| in \d+ s$|(?<=Key|run|child) ".*?"/g;

const REFUSAL_COLUMNS = {
  Runs: ({runCount}) => formatNumber(runCount),
  Reason: ({reason}) => createElement('bdi', {}, reason),
  Examples: ({runIds}) => createExampleLinks(runIds),
};

export class BulkSummary {
  changed = {runCount: 0, runIds: []};
  skippedCount = 0;
  refusedCount = 0;
  unknownCount = 0;
  #refusalsByReason = new Map();

  get totalCount() {
    return this.changed.runCount + this.skippedCount + this.refusedCount + this.unknownCount;
  }

  /** Returns whether `result` is a change. A success with a detail is only partial. */
  addResult(runId, {code, outcome, detail, isInDoubt}) {
    if (SKIPPED_CODES.includes(code) || outcome === 'unchanged') {
      this[isInDoubt ? 'unknownCount' : 'skippedCount']++;
      return false;
    }
    if (detail != null) {
      this[isInDoubt && code != null ? 'unknownCount' : 'refusedCount']++;
    }
    const group = detail == null ? this.changed : this.#addRefusal(detail);
    if (++group.runCount <= MAX_EXAMPLE_COUNT) {
      group.runIds.push(runId);
    }
    return detail == null;
  }

  describeCounts(changedLabel) {
    return [
      `${changedLabel}: ${formatNumber(this.changed.runCount)}`,
      this.skippedCount > 0 && `Skipped: ${formatNumber(this.skippedCount)}`,
      this.refusedCount > 0 && `Refused: ${formatNumber(this.refusedCount)}`,
      this.unknownCount > 0 && `Perhaps changed: ${formatNumber(this.unknownCount)}`,
    ]
      .filter(Boolean)
      .join('. ');
  }

  createDetails() {
    const refusals = [...this.#refusalsByReason.values()].sort(
      (first, second) => second.runCount - first.runCount,
    );
    const {runIds} = this.changed;
    return [
      runIds.length > 0 && createElement('p.muted', {}, 'Such as ', createExampleLinks(runIds)),
      refusals.length > 0 && createTable(REFUSAL_COLUMNS, refusals),
    ].filter(Boolean);
  }

  #addRefusal(detail) {
    const refusals = this.#refusalsByReason;
    const text = detail.replace(VARIABLE_PARTS, '');
    const reason = refusals.has(text) || refusals.size < MAX_REASON_COUNT ? text : 'Other reasons';
    if (!refusals.has(reason)) {
      refusals.set(reason, {reason, runCount: 0, runIds: []});
    }
    return refusals.get(reason);
  }
}

function createExampleLinks(runIds) {
  return joinWithCommas(runIds.map(createRunLink));
}
