// The actions on all runs of a search: a dry run, then the change, with progress and a summary.

import {CANCEL_EXPLANATION, PARKED_CANCEL_EXPLANATION, TERMINATE_EXPLANATION} from './actions.js';
import {applyBatch, visitRuns} from './bulk-operation.js';
import {BulkSummary} from './bulk-summary.js';
import {createInput, openDryRunDialog} from './dialog.js';
import {createButton, createDefinitions, createElement, showNotice} from './dom.js';
import {createEraseBody, ERASE_ACKNOWLEDGEMENT, ERASE_EXPLANATION} from './erase.js';
import {formatCount, formatNumber} from './format.js';
import {
  createResetBody,
  createResetFields,
  FORCE_ACKNOWLEDGEMENT,
  namesForce,
  RESET_EXPLANATION,
} from './reset.js';
import {describeQuery} from './run-filter.js';

const OPEN_STATUSES = ['cancelling', 'running', 'parked'];
const DEFAULT_RATE = 10_000;
const INSTANCE_PRECONDITION_VERSION = 5;

/** Bounds the memory of a dry run, which keeps the ID of each run. */
const MAX_RUN_COUNT = 1_000_000;

const WITH_REASON = {
  createFields: () => [createInput('Reason', 'reason')],
  createBody: ({reason}, run) => ({reason, ...createPrecondition(run)}),
};

/** An action without `hasDryRun` is not sent in a dry run, which then only counts the runs. */
const ACTIONS = [
  {
    label: 'Reset',
    path: 'reset',
    statuses: ['failed'],
    explanation: RESET_EXPLANATION,
    createFields: createResetFields,
    createBody: createResetBody,
    hasDryRun: true,
  },
  {
    label: 'Resume',
    path: 'resume',
    getDefaultStatuses: (query) => (query.retryingStep ? OPEN_STATUSES : ['parked']),
    explanation: 'Parked runs are tried again, and the backoffs of steps end.',
  },
  {
    label: 'Hold timeouts',
    verb: 'Hold timeouts of',
    path: 'timeouts/hold',
    explanation: 'Waits stay open after their deadlines, until you release them.',
  },
  {
    label: 'Release timeouts',
    verb: 'Release timeouts of',
    path: 'timeouts/release',
    explanation: 'Overdue waits time out at once, unless the cluster holds them too.',
  },
  {
    ...WITH_REASON,
    label: 'Cancel',
    path: 'cancel',
    explanation: `${CANCEL_EXPLANATION} ${PARKED_CANCEL_EXPLANATION}`,
    style: 'danger',
  },
  {
    ...WITH_REASON,
    label: 'Terminate',
    path: 'terminate',
    explanation: TERMINATE_EXPLANATION,
    style: 'danger',
  },
  {
    label: 'Erase',
    path: 'erase',
    statuses: ['completed', 'failed', 'cancelled'],
    explanation: ERASE_EXPLANATION,
    acknowledgement: ERASE_ACKNOWLEDGEMENT,
    createBody: (values, run) => createEraseBody(run),
    hasDryRun: true,
    style: 'danger',
  },
].map((action) => ({
  verb: action.label,
  statuses: OPEN_STATUSES,
  getDefaultStatuses: () => action.statuses ?? OPEN_STATUSES,
  createFields: () => [],
  createBody: (values, run) => createPrecondition(run),
  ...action,
}));

/** A later run may have the ID of a listed one. A cluster that is being upgraded cannot check it. */
function createPrecondition({instanceId, stateMachineVersion}) {
  return stateMachineVersion >= INSTANCE_PRECONDITION_VERSION ? {instanceId} : {};
}

/** Returns a button for each action that applies to the status in `query`. */
export function createBulkActions(query, reload) {
  const buttons = ACTIONS.filter(({statuses}) => !query.status || statuses.includes(query.status))
    .map((action) =>
      createButton(action.label, () => openBulkDialog(action, query, reload), action.style),
    );
  return (
    buttons.length > 0 &&
    createElement('div.actions.bulk', {}, createElement('span.muted', {}, 'All matches'), buttons)
  );
}

function openBulkDialog(action, query, reload) {
  const statuses = query.status ? [query.status] : action.getDefaultStatuses(query);
  const listing = {...query, status: statuses.join(',')};
  const rate = {type: 'number', min: 1, value: DEFAULT_RATE, required: true};
  openDryRunDialog(
    {
      title: `${action.verb} all matching runs`,
      explanation: action.explanation,
      fields: [
        createDefinitions(describeQuery({...query, status: statuses})),
        ...action.createFields(),
        createInput('Runs a second', 'rate', rate),
      ],
      startDryRun: (values, steps) => offerAction({action, listing, values}, steps),
    },
    reload,
  );
}

/** A forced dry run takes only `reviewedKeys`, the runs whose refusals the user has seen. */
async function offerAction(operation, steps) {
  const {action, listing, values, reviewedKeys} = operation;
  const summary = new BulkSummary();
  let listedCount = 0;
  const selectedKeys = new Set();
  const forcibleKeys = new Set();
  const addResult = (run, result) => {
    if (summary.addResult(run.runId, result)) {
      selectedKeys.add(getRunKey(run));
    } else if (result.code === 'reset_refused' && namesForce(result.detail)) {
      forcibleKeys.add(getRunKey(run));
    }
  };
  const checkPage = async (listedRuns, signal) => {
    const runs = listedRuns.filter((run) => reviewedKeys?.has(getRunKey(run)) ?? true);
    listedCount += runs.length;
    if (action.hasDryRun) {
      const createBody = (run) => ({...action.createBody(values, run), dryRun: true});
      await applyBatch({path: action.path, runs, createBody, signal}, addResult);
    } else {
      runs.forEach((run) => addResult(run, {}));
    }
    if (listedCount > MAX_RUN_COUNT) {
      throw new Error(
        `Over ${formatNumber(MAX_RUN_COUNT)} runs match. Narrow the search, or use the command line.`,
      );
    }
  };
  const label = `${values.force ? 'Forced dry run' : 'Dry run'}. Runs that would change`;
  const rate = action.hasDryRun ? DEFAULT_RATE : undefined;
  if (!(await showProgress({listing, rate, summary, label}, checkPage, steps))) {
    return;
  }
  if (selectedKeys.size > 0) {
    const runs = formatCount(selectedKeys.size, 'run', 'runs');
    steps.output.append(
      steps.confirm(
        values.force ? `Force reset of ${runs}` : `${action.verb} ${runs}`,
        values.force ? FORCE_ACKNOWLEDGEMENT : action.acknowledgement,
        () => applyAction(operation, selectedKeys, steps),
      ),
    );
  }
  if (forcibleKeys.size > 0) {
    const tryForce = () => {
      steps.output.querySelectorAll('.confirmation').forEach((element) => element.remove());
      const forced = {...operation, values: {...values, force: true}, reviewedKeys: forcibleKeys};
      offerAction(forced, steps).catch(steps.showError);
    };
    steps.output.append(
      createElement('div.confirmation', {}, createButton('Dry run with force', tryForce)),
    );
  }
}

/**
 * Changes the runs that the dry run has selected and that still match. The second listing spares a
 * run that has gone on while the dialog was open, such as an order that was paid.
 */
async function applyAction({action, listing, values}, selectedKeys, steps) {
  const summary = new BulkSummary();
  const runCount = selectedKeys.size;
  const createBody = (run) => action.createBody(values, run);
  const changePage = (listedRuns, signal) => {
    const runs = listedRuns.filter((run) => selectedKeys.delete(getRunKey(run)));
    return applyBatch({path: action.path, runs, createBody, signal}, (run, result) =>
      summary.addResult(run.runId, result),
    );
  };
  const rate = Number(values.rate);
  const label = 'Changed runs';
  if (await showProgress({listing, rate, summary, label, runCount}, changePage, steps)) {
    if (selectedKeys.size > 0) {
      const text = `No longer matching, and unchanged: ${formatNumber(selectedKeys.size)}`;
      steps.output.append(createElement('p', {}, text));
    }
  } else if (steps.signal.aborted) {
    showNotice(`Stopped. ${summary.describeCounts(label)}`);
  }
}

/** Visits the runs while it shows `summary` and a Stop button. Returns whether it reached the end. */
async function showProgress({listing, rate, summary, label, runCount}, handlePage, steps) {
  const stop = new AbortController();
  const signal = AbortSignal.any([stop.signal, steps.signal]);
  const counts = createElement('p', {}, summary.describeCounts(label));
  const bar = createElement('progress', runCount ? {max: runCount, value: 0} : {});
  const stopButton = createButton('Stop', () => {
    stopButton.disabled = true;
    stop.abort();
  });
  const controls = createElement('div.progress', {}, bar, stopButton);
  const section = createElement('div.summary', {role: 'status'}, counts, controls);
  steps.output.append(section);
  section.scrollIntoView({block: 'nearest'});
  let isComplete = false;
  try {
    await visitRuns({listing, rate, signal}, async (runs, pageSignal) => {
      await handlePage(runs, pageSignal);
      counts.textContent = summary.describeCounts(label);
      if (runCount) {
        bar.value = summary.totalCount;
      }
    });
    isComplete = !signal.aborted;
    return isComplete;
  } finally {
    counts.textContent = `${summary.describeCounts(label)}. ${isComplete ? 'Done' : 'Stopped'}.`;
    controls.replaceWith(...summary.createDetails());
  }
}

/** Differs for a later run with the same ID, and for a later failure of the same run. */
function getRunKey({instanceId, closedAt, runId}) {
  return `${instanceId} ${closedAt} ${runId}`;
}
