// The filters of a run search: their form, their parameters in the URL, and their query to the API.

import {createElement, createField, createName, joinWithCommas} from './dom.js';
import {formatTime} from './format.js';

export const STATUSES = ['running', 'parked', 'cancelling', 'completed', 'failed', 'cancelled'];

const HOUR_MS = 3_600_000;

/** Without a label, a count may read every run of the cluster. */
export const COUNT_TIMEOUT_MS = HOUR_MS;

/** A negative age selects the runs that are younger than its magnitude. */
const AGES_MS = new Map([
  ['in the last hour', -HOUR_MS],
  ['in the last day', -24 * HOUR_MS],
  ['over an hour ago', HOUR_MS],
  ['over a day ago', 24 * HOUR_MS],
  ['over a week ago', 7 * 24 * HOUR_MS],
]);

/** The query parameters other than `label`. The form collapses the rare ones. */
const FILTERS = [
  {name: 'workflow', title: 'Workflow'},
  {name: 'status', title: 'Status', options: STATUSES},
  {name: 'waitingFor', title: 'Waiting for'},
  {name: 'retryingStep', title: 'Retrying step'},
  {name: 'failureType', title: 'Failure type'},
  {name: 'startedAfter', title: 'Started after (UTC)', isTime: true, isRare: true},
  {name: 'startedBefore', title: 'Started before (UTC)', isTime: true, isRare: true},
  {name: 'closedAfter', title: 'Closed after (UTC)', isTime: true, isRare: true},
  {name: 'closedBefore', title: 'Closed before (UTC)', isTime: true, isRare: true},
  {name: 'overdue', title: 'Overdue wait', options: ['true'], isRare: true},
  {name: 'lacksVersion', title: 'Lacks version', placeholder: 'change:version', isRare: true},
  {name: 'needsVersionCall', title: 'Needs version call', placeholder: 'change', isRare: true},
];

/** The fields that set a time filter relative to the present. */
const AGE_FILTERS = [
  {name: 'started', title: 'Started', options: [...AGES_MS.keys()]},
  {name: 'closed', title: 'Closed', options: [...AGES_MS.keys()]},
];

/** Refuses a parameter that it cannot use, because to omit it would widen a bulk action. */
export function createQuery(parameters) {
  const query = {label: parameters.getAll('label').filter(Boolean)};
  const knownNames = ['label', ...[...FILTERS, ...AGE_FILTERS].map(({name}) => name)];
  const unknownName = [...parameters.keys()].find((name) => !knownNames.includes(name));
  if (unknownName != null) {
    throw new Error(`The URL has the unknown filter "${unknownName}".`);
  }
  for (const {name, isTime} of FILTERS.filter(({name}) => parameters.get(name))) {
    const text = parameters.get(name);
    query[name] = isTime ? checkNumber(Date.parse(`${text}Z`), name, text) : text;
  }
  for (const {name} of AGE_FILTERS.filter(({name}) => parameters.get(name))) {
    const ageMs = checkNumber(AGES_MS.get(parameters.get(name)), name, parameters.get(name));
    const [bound, selectStricter] =
      ageMs < 0 ? [`${name}After`, Math.max] : [`${name}Before`, Math.min];
    const time = Date.now() - Math.abs(ageMs);
    query[bound] = selectStricter(time, query[bound] ?? time);
  }
  return query;
}

function checkNumber(number, name, text) {
  if (!Number.isFinite(number)) {
    throw new Error(`The filter ${name} has the invalid value "${text}".`);
  }
  return number;
}

/** Returns the title and the values of each filter, for a list of definitions. */
export function describeQuery(query) {
  return [{name: 'label', title: 'Labels'}, ...FILTERS].map(({name, title, isTime}) => {
    const values = [query[name] ?? []].flat();
    const names = values.map((value) => createName(isTime ? formatTime(value) : value));
    return [title, names.length > 0 && joinWithCommas(names)];
  });
}

/** Returns the form that opens the page at `path` with its filters. */
export function createFilterForm(path, {parameters, reload}) {
  const onsubmit = (event) => {
    event.preventDefault();
    const entries = [...event.target.querySelectorAll('input, select')]
      .map((control) => [control.name, readControl(control)])
      .filter(([, value]) => value !== '');
    history.pushState(null, '', `${path}?${new URLSearchParams(entries)}`);
    reload();
  };
  const createFields = (filters) =>
    filters.map((filter) =>
      createField(filter.title, createControl(filter, parameters.get(filter.name) ?? '')),
    );
  const rareFilters = FILTERS.filter(({isRare}) => isRare);
  return createElement(
    'form.filter',
    {onsubmit},
    [...parameters.getAll('label').filter(Boolean), ''].map((label) =>
      createField('Label', createControl({name: 'label', placeholder: 'name:value'}, label)),
    ),
    createFields([...FILTERS.filter(({isRare}) => !isRare), ...AGE_FILTERS]),
    createElement('button.primary', {}, 'Search'),
    createElement(
      'details',
      {open: rareFilters.some(({name}) => parameters.get(name))},
      createElement('summary', {}, 'More filters'),
      createElement('div.filter', {}, createFields(rareFilters)),
    ),
  );
}

function createControl({name, options, isTime, placeholder = 'any'}, value) {
  if (options) {
    return createElement(
      'select',
      {name},
      [...new Set(['', ...options, value])].map((option) =>
        createElement('option', {value: option, selected: option === value}, option || 'any'),
      ),
    );
  }
  if (isTime) {
    const text = value && new Date(`${value}Z`).toISOString().slice(0, -1);
    return createElement('input', {name, type: 'datetime-local', step: 'any', value: text});
  }
  return createElement('input', {name, placeholder, value, originalValue: value});
}

/** An input drops line breaks, so one that was not edited yields its original value. */
function readControl({value, originalValue}) {
  return value === originalValue?.replace(/[\r\n]/g, '') ? originalValue : value;
}
