// The overview: the runs of each workflow by status, and the workflows that no worker hosts.

import {requestJson} from './api.js';
import {
  createAlert,
  createBadge,
  createButton,
  createCard,
  createElement,
  createHeading,
  createName,
  createTable,
} from './dom.js';
import {formatCount, formatNumber} from './format.js';
import {createLoadFailure} from './loading.js';
import {COUNT_TIMEOUT_MS, createFilterForm, createQuery, STATUSES} from './run-filter.js';

const MAX_ROW_COUNT = 1000;
const STATUSES_NEEDING_REPAIR = ['parked', 'failed'];

/** Shows the form before the counts, so that the user can narrow a count that takes long. */
export async function createWorkflowView(view) {
  const {parameters, signal, position, reload} = view;
  const options = {query: createQuery(parameters), signal, timeoutMs: COUNT_TIMEOUT_MS};
  const body = createElement('div', {}, createElement('p.placeholder', {}, 'Counting…'));
  const loadCounts = () =>
    requestJson(['v1', 'workflows'], options).then(
      (counts) => {
        body.replaceChildren(...createOverview(counts, parameters).filter(Boolean));
        position.restoreScroll();
      },
      (error) => body.replaceChildren(...createLoadFailure(error, signal, loadCounts)),
    );
  loadCounts();
  return [
    createHeading('Workflows', createButton('Refresh', reload)),
    createFilterForm('#/workflows', view),
    body,
  ];
}

function createOverview({count, workflows}, parameters) {
  const createSearchLink = (filters, content, selector = 'a') => {
    const search = new URLSearchParams(parameters);
    Object.entries(filters).forEach(([name, value]) => search.set(name, value));
    return createElement(selector, {href: `#/runs?${search}`}, content);
  };
  const createCount = (row, status) =>
    row[status] === 0
      ? createElement('span.muted', {}, '0')
      : createSearchLink(
          {workflow: row.workflow, status},
          formatNumber(row[status]),
          STATUSES_NEEDING_REPAIR.includes(status) ? 'a.failure' : 'a',
        );
  const columns = {
    Workflow: ({workflow, noWorker}) => [
      createSearchLink({workflow}, createName(workflow)),
      noWorker && [' ', createBadge('no_worker')],
    ],
    ...Object.fromEntries(
      STATUSES.map((status) => [
        status[0].toUpperCase() + status.slice(1),
        (row) => createCount(row, status),
      ]),
    ),
  };
  const rows = workflows
    .toSorted((first, second) => second.noWorker - first.noWorker)
    .slice(0, MAX_ROW_COUNT);
  const unhostedCount = workflows.filter(({noWorker}) => noWorker).length;
  const total = [
    `${formatCount(count, 'run', 'runs')} of ${formatCount(workflows.length, 'workflow', 'workflows')}`,
    rows.length < workflows.length && `, of which ${formatNumber(rows.length)} are shown`,
  ];
  return [
    unhostedCount > 0 &&
      createAlert(
        `No worker hosts ${formatCount(unhostedCount, 'workflow', 'workflows')} with open runs. Check the name, or start a worker.`,
      ),
    createCard(null, createTable(columns, rows), createElement('div.footer', {}, total)),
  ];
}
