// The run search. Its filter is part of the URL, so a search can be shared.

import {requestJson} from './api.js';
import {
  createAlert,
  createBadge,
  createButton,
  createElement,
  createField,
  createHeading,
  createLabelLinks,
  createName,
  createRunLink,
} from './dom.js';
import {formatNumber, formatTime} from './format.js';
import {createPagedTable} from './paged-table.js';

const STATUSES = ['running', 'parked', 'cancelling', 'completed', 'failed', 'cancelled'];
const HOUR_MS = 3_600_000;

/** A negative age selects the runs that are younger than its magnitude. */
const AGES_MS = new Map([
  ['in the last hour', -HOUR_MS],
  ['in the last day', -24 * HOUR_MS],
  ['over an hour ago', HOUR_MS],
  ['over a day ago', 24 * HOUR_MS],
  ['over a week ago', 7 * 24 * HOUR_MS],
]);

/** The titles of the query parameters that take one name. */
const NAME_FILTERS = {
  workflow: 'Workflow',
  waitingFor: 'Waiting for',
  retryingStep: 'Retrying step',
  failureType: 'Failure type',
};

/** Without a label, a count may read every run of the cluster. */
const COUNT_TIMEOUT_MS = HOUR_MS;

const COLUMNS = {
  Run: (run) => createRunLink(run.runId),
  Workflow: (run) => createName(run.workflow),
  Status: (run) => createBadge(run.status),
  Labels: createLabelLinks,
  'Started (UTC)': (run) => formatTime(run.startedAt),
  'Closed (UTC)': (run) => formatTime(run.closedAt),
};

export async function createRunListView({parameters, signal, reload}) {
  const query = createQuery(parameters);
  const table = await createPagedTable({
    segments: ['v1', 'runs'],
    query,
    field: 'runs',
    columns: COLUMNS,
    emptyMessage: 'No run matches.',
  });
  const heading = createHeading('Runs', createCounter(query, signal));
  return [heading, createFilter(parameters, reload), table];
}

function createQuery(parameters) {
  const status = parameters.get('status');
  const query = {
    ...(status === 'overdue' ? {overdue: true} : {status}),
    ...Object.fromEntries(Object.keys(NAME_FILTERS).map((name) => [name, parameters.get(name)])),
    label: parameters.getAll('label'),
  };
  for (const name of ['started', 'closed']) {
    const ageMs = AGES_MS.get(parameters.get(name));
    if (ageMs) {
      query[name + (ageMs < 0 ? 'After' : 'Before')] = Date.now() - Math.abs(ageMs);
    }
  }
  return query;
}

/** Counts only on request, and until the user leaves the view, because it can take long. */
function createCounter(query, signal) {
  const counter = createElement('div.actions.count');
  const countRuns = async () => {
    counter.replaceChildren('Counting…');
    const options = {query, signal, timeoutMs: COUNT_TIMEOUT_MS};
    counter.replaceChildren(
      await requestJson(['v1', 'run-count'], options).then(
        ({count}) => `Matching runs: ${formatNumber(count)}`,
        (error) => createAlert(error.message),
      ),
    );
  };
  counter.append(createButton('Count', countRuns));
  return counter;
}

function createFilter(parameters, reload) {
  const createInput = (name, value, placeholder) =>
    createElement('input', {name, value: value ?? '', placeholder});
  const createSelect = (name, values) =>
    createElement(
      'select',
      {name},
      ['', ...values].map((value) =>
        createElement('option', {value, selected: value === parameters.get(name)}, value || 'any'),
      ),
    );
  const onsubmit = (event) => {
    event.preventDefault();
    history.pushState(null, '', `#/runs?${new URLSearchParams(new FormData(event.target))}`);
    reload();
  };
  return createElement(
    'form.filter',
    {onsubmit},
    [...parameters.getAll('label').filter(Boolean), ''].map((label) =>
      createField('Label', createInput('label', label, 'name:value')),
    ),
    Object.entries(NAME_FILTERS).map(([name, title]) =>
      createField(title, createInput(name, parameters.get(name), 'any')),
    ),
    createField('Status', createSelect('status', [...STATUSES, 'overdue'])),
    createField('Started', createSelect('started', [...AGES_MS.keys()])),
    createField('Closed', createSelect('closed', [...AGES_MS.keys()])),
    createElement('button.primary', {}, 'Search'),
  );
}
