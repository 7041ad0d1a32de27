// The run search. Its filter is part of the URL, so a search can be shared.

import {requestJson} from './api.js';
import {createBulkActions} from './bulk.js';
import {
  createAlert,
  createBadge,
  createButton,
  createElement,
  createHeading,
  createLabelLinks,
  createName,
  createRunLink,
} from './dom.js';
import {formatNumber, formatTime} from './format.js';
import {createPagedTable} from './paged-table.js';
import {COUNT_TIMEOUT_MS, createFilterForm, createQuery} from './run-filter.js';

const COLUMNS = {
  Run: (run) => createRunLink(run.runId),
  Workflow: (run) => createName(run.workflow),
  Status: (run) => [
    createBadge(run.status),
    run.noWorker && [' ', createBadge('no_worker')],
    run.retryingStep && createElement('p.muted', {}, 'Retrying ', createName(run.retryingStep.name)),
  ],
  Labels: createLabelLinks,
  'Started (UTC)': (run) => formatTime(run.startedAt),
  'Closed (UTC)': (run) => formatTime(run.closedAt),
};

export async function createRunListView(view) {
  const query = createQuery(view.parameters);
  const table = await createPagedTable(
    {segments: ['v1', 'runs'], query, field: 'runs', columns: COLUMNS, emptyMessage: 'No run matches.'},
    view,
  );
  const counter = createCounter(query, view.signal);
  const bulkActions = createBulkActions(query, view.reload);
  const form = createFilterForm('#/runs', view);
  // These buttons use the filter of the last search, which an edited form no longer shows.
  form.addEventListener('input', () => {
    for (const button of [counter, bulkActions || []].flat().flatMap(findButtons)) {
      Object.assign(button, {disabled: true, title: 'Search first, to apply the changed filter'});
    }
  });
  return [
    createHeading('Runs', counter),
    form,
    bulkActions,
    table,
  ];
}

function findButtons(element) {
  return [...element.querySelectorAll('button')];
}

/** Counts only on request, and until the user leaves the view, because it can take long. */
function createCounter(query, signal) {
  const counter = createElement('div.actions.count');
  const countRuns = async () => {
    counter.replaceChildren('Counting…');
    const options = {query, signal, timeoutMs: COUNT_TIMEOUT_MS};
    counter.replaceChildren(
      ...(await requestJson(['v1', 'run-count'], options).then(
        ({count}) => [`Matching runs: ${formatNumber(count)}`],
        (error) => [createAlert(error.message), createButton('Count', countRuns)],
      )),
    );
  };
  counter.append(createButton('Count', countRuns));
  return counter;
}
