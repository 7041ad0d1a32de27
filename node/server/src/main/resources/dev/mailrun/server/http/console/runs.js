// The run search. Its filter is part of the URL, so a search can be shared.

import {
  createBadge,
  createElement,
  createField,
  createHeading,
  createName,
  createRunLink,
} from './dom.js';
import {formatTime} from './format.js';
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

const COLUMNS = {
  Run: (run) => createRunLink(run.runId),
  Workflow: (run) => createName(run.workflow),
  Status: (run) => createBadge(run.status),
  'Started (UTC)': (run) => formatTime(run.startedAt),
  'Closed (UTC)': (run) => formatTime(run.closedAt),
};

export async function createRunListView({parameters, reload}) {
  const status = parameters.get('status');
  const query = {
    ...(status === 'overdue' ? {overdue: true} : {status}),
    workflow: parameters.get('workflow'),
  };
  const ageMs = AGES_MS.get(parameters.get('started'));
  if (ageMs) {
    query[ageMs < 0 ? 'startedAfter' : 'startedBefore'] = Date.now() - Math.abs(ageMs);
  }
  const table = await createPagedTable({
    segments: ['v1', 'runs'],
    query,
    field: 'runs',
    columns: COLUMNS,
    emptyMessage: 'No run matches.',
  });
  return [createHeading('Runs'), createFilter(parameters, reload), table];
}

function createFilter(parameters, reload) {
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
    createField(
      'Workflow',
      createElement('input', {
        name: 'workflow',
        value: parameters.get('workflow') ?? '',
        placeholder: 'any',
      }),
    ),
    createField('Status', createSelect('status', [...STATUSES, 'overdue'])),
    createField('Started', createSelect('started', [...AGES_MS.keys()])),
    createElement('button.primary', {}, 'Search'),
  );
}
