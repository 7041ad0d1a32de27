// Merges a run's mailbox and history into one list in order of cluster time.

import {createDeadLetterActions} from './actions.js';
import {requestJson} from './api.js';
import {createDeadLetterDetail} from './dead-letter-detail.js';
import {
  createBadge,
  createCard,
  createElement,
  createKeyLink,
  createName,
  createRunLink,
  getTone,
} from './dom.js';
import {formatDuration, formatTime} from './format.js';
import {createPagingFooter} from './loading.js';
import {
  createDisclosure,
  createEmbeddedPayload,
  createEventPayload,
  createEventReply,
  createTextView,
} from './payload.js';

const PAGE_SIZE = 200;
const CHILD_EVENT_PREFIX = 'mailrun:child:';

const HISTORY_IDENTITY = ['instanceId', 'generation', 'resetCount'];

const KEY_OPERATIONS = {
  claim: 'Claim key ',
  subscribe: 'Subscribe to key ',
  release: 'Release key ',
};

export async function createTimeline(run, view) {
  const mailbox = createSource('events', 'events', run.eventCount);
  const history = createSource('history', 'entries', run.historyLength);
  const content = await createPagedList(
    run,
    [mailbox, history],
    () => mergeItems(run, mailbox, history, view.reload),
    describeOmissions(run),
    view,
  );
  const lanes = createElement(
    'div.lanes',
    {},
    ['Time (UTC)', 'Mailbox', 'Handler'].map((title) => createElement('span', {}, title)),
  );
  return createCard('Timeline', lanes, content);
}

/** Returns the list of the history entries that `reset` has discarded. */
export async function createDiscardedHistory(run, reset, signal) {
  const history = createSource('history', 'entries', reset.discardedCount, {reset: reset.number});
  const getItems = () => history.items.flatMap((entry) => describeEntry(run, entry));
  const content = await createPagedList(run, [history], getItems, '', {signal});
  return createElement('div.discarded', {}, content);
}

async function createPagedList(run, sources, getItems, endText, view) {
  const list = createElement('ol.timeline');
  const loadPages = async () => {
    // A retry must not start while a request of this attempt is in progress.
    const results = await Promise.allSettled(sources.map((source) => loadPage(run, source)));
    const failure = results.find(({reason}) => reason);
    if (failure) {
      throw failure.reason;
    }
  };
  const footer = await createPagingFooter(
    {
      loadPage: loadPages,
      render: () => renderItems(list, getItems()),
      describeEnd: () => (sources.every(({pageToken}) => pageToken === null) ? endText : null),
    },
    view,
  );
  return [list, footer];
}

/** Keeps the elements that have an open disclosure. Their position or title identifies them. */
function renderItems(list, items) {
  const getKey = (element) =>
    ['time', '.title'].map((part) => element.querySelector(part).textContent).join('\n');
  const openElements = [...list.querySelectorAll(':scope > li:has(details[open])')];
  const openByKey = new Map(openElements.map((element) => [getKey(element), element]));
  list.replaceChildren(
    ...items.map(createListItem).map((element) => openByKey.get(getKey(element)) ?? element),
  );
}

/** A child's outcome is an event with a reserved name. */
function createEventName(name) {
  return name.startsWith(CHILD_EVENT_PREFIX)
    ? ['child ', createRunLink(name.slice(CHILD_EVENT_PREFIX.length))]
    : createName(name);
}

export function describeWait({names, deadline, postponedMs}) {
  const events = names.map((name, index) => [index === 0 ? 'for ' : ' or ', createEventName(name)]);
  return deadline == null
    ? events
    : [...events, ` until ${formatDeadline(deadline, postponedMs)}`];
}

function formatDeadline(deadline, postponedMs) {
  const postponement = postponedMs ? `, postponed by ${formatDuration(postponedMs)}` : '';
  return formatTime(deadline) + postponement;
}

export function describeIteration({name, iterationCount}) {
  return [createName(name), ` after iteration ${iterationCount}`];
}

export function createFailure({type, message, stackTrace}) {
  const text = createElement(
    'p.failure',
    {},
    createElement('bdi', {}, [type, message].filter(Boolean).join(': ')),
  );
  return createElement(
    'div',
    {},
    text,
    createDisclosure('Stack trace', stackTrace && createTextView(stackTrace)),
  );
}

function createSource(resource, field, itemCount, query = {}) {
  return {resource, field, itemCount, query, items: [], pageToken: ''};
}

/**
 * Pages are read at different times, so each is cut to the moment of the description `run`.
 * Otherwise a later page of the history could read events that the mailbox's pages lack.
 */
async function loadPage(run, source) {
  if (source.pageToken === null) {
    return;
  }
  const query = {...source.query, pageToken: source.pageToken, pageSize: PAGE_SIZE};
  const page = await requestJson(['v1', 'runs', run.runId, source.resource], {query});
  if (HISTORY_IDENTITY.some((field) => (page[field] ?? run[field]) !== run[field])) {
    throw new Error('The run has continued as new or was reset. Refresh to see its current history.');
  }
  source.items.push(...page[source.field].slice(0, source.itemCount - source.items.length));
  source.pageToken = source.items.length < source.itemCount ? (page.nextPageToken ?? null) : null;
}

/** The wait that was open in the description `run` is shown as open. */
function removeLaterOutcome(run, entry) {
  const wasOpen = run.openWait && entry.position === run.historyLength - 1;
  return wasOpen ? {...entry, outcome: null} : entry;
}

function describeOmissions(run) {
  if (run.erasedAt != null) {
    return 'The history and the payloads were erased.';
  }
  if (run.historyPurged) {
    return 'The history has passed its retention.';
  }
  return run.generation > 0 ? 'The history starts at the last continue-as-new.' : '';
}

/** An item is {time, lane, state, title, details}. Items after an unloaded page are left out. */
function mergeItems(run, mailbox, history, reload) {
  const entries = history.items.map((entry) => removeLaterOutcome(run, entry));
  const eventItems = mailbox.items.map((event) => describeEvent(run, event, entries, reload));
  const entryItems = entries.flatMap((entry) => describeEntry(run, entry));
  const getHorizon = (source, items) =>
    source.pageToken === null ? Infinity : (items.at(-1)?.time ?? 0);
  const horizon = Math.min(getHorizon(mailbox, eventItems), getHorizon(history, entryItems));
  const start = {time: run.startedAt, lane: 'handler', title: 'Run started'};
  const title = run.terminated ? 'Run terminated' : 'Run closed';
  const end =
    run.closedAt == null ? [] : [{time: run.closedAt, lane: 'handler', state: run.status, title}];
  const resets = run.resets.map((reset) => ({
    time: reset.resetAt,
    lane: 'handler',
    state: reset.forced ? 'forced' : 'reset',
    title: `Reset ${reset.number} to position ${reset.position}`,
  }));
  // The sort is stable, so within one millisecond an event precedes the outcome that it caused.
  const getSortKey = (item) => item.sortKey ?? item.time;
  return [start, ...resets, ...eventItems, ...entryItems, ...end]
    .filter((item) => item.time <= horizon)
    .sort((first, second) => getSortKey(first) - getSortKey(second) || 0);
}

function describeEvent(run, event, entries, reload) {
  const state = event.acknowledged ? 'acknowledged' : event.state;
  const missedWait =
    event.state !== 'read' &&
    (event.cause ?? 'unread') === 'unread' &&
    entries.findLast(
      (entry) =>
        entry.outcome === 'timeout' &&
        entry.names?.includes(event.name) &&
        entry.deadline <= event.acceptedAt,
    );
  return {
    time: event.acceptedAt,
    lane: 'mailbox',
    state,
    title: [`#${event.sequence} `, createEventName(event.name)],
    details: [
      createElement('p.muted', {}, 'Reference ID ', createName(event.referenceId)),
      event.key != null && createElement('p.muted', {}, 'Sent to key ', createKeyLink(event.key)),
      missedWait &&
        createElement(
          'p.late',
          {},
          `Late: ${formatDuration(event.acceptedAt - missedWait.deadline)} after the deadline`,
        ),
      event.cause != null && createDeadLetterDetail(event),
      run.erasedAt == null && createEventPayload(run.runId, event.sequence),
      state === 'dead_letter' && createDeadLetterActions(run.runId, event, reload),
    ],
  };
}

/** The first item of an entry shows its position, which a reset takes. */
function describeEntry(run, entry) {
  const [first, ...others] = [describeEntryContent(run, entry)].flat();
  return [{...first, position: entry.position}, ...others];
}

function describeEntryContent(run, entry) {
  const item = {time: entry.recordedAt ?? Infinity, lane: 'handler'};
  switch (entry.type) {
    case 'wait':
      return describeWaitEntry(entry);
    case 'step':
      return {
        ...item,
        state: entry.willRetry ? 'retrying' : entry.outcome,
        title: ['Step ', createName(entry.name)],
        details: [
          entry.failure && createFailure(entry.failure),
          createDisclosure('Result', createEmbeddedPayload(entry, 'result')),
        ],
      };
    case 'scope':
    case 'loop':
      return {
        ...item,
        state: entry.outcome === 'continued' ? undefined : entry.outcome,
        title:
          entry.type === 'loop'
            ? ['Loop ', ...describeIteration(entry)]
            : ['Scope ', createName(entry.name)],
        details: [entry.failure && createFailure(entry.failure)],
      };
    case 'start_child':
      return {
        ...item,
        state: entry.outcome ?? 'pending',
        title: ['Start child ', createRunLink(entry.runId)],
        details: [
          ['cancel', 'terminate'].includes(entry.parentClosePolicy) &&
            createElement('p.muted', {}, `When this run closes: ${entry.parentClosePolicy}`),
        ],
      };
    case 'send_event':
      return {
        ...item,
        state: entry.outcome ?? 'pending',
        title: [
          'Send ',
          createName(entry.name),
          entry.key == null ? ' to ' : ' to key ',
          entry.key == null ? createRunLink(entry.runId) : createKeyLink(entry.key),
        ],
      };
    case 'key':
      return {
        ...item,
        state: entry.outcome ?? 'pending',
        title: [KEY_OPERATIONS[entry.operation], createKeyLink(entry.key)],
      };
    case 'close_mailbox':
      return {...item, title: `Close the mailbox and read ${entry.events.length} events`};
    default:
      return {...item, ...describeMarker(run, entry)};
  }
}

function describeMarker(run, {kind, name, value}) {
  switch (kind) {
    case 'reply':
      return {
        title: [`Reply to #${value} `, createName(name)],
        details: [createEventReply(run.runId, value)],
      };
    case 'close_event_at':
      return {title: ['Refuse ', createName(name), ` from ${formatTime(value)}`]};
    case 'cancel_child':
      return {title: ['Cancel child ', createRunLink(name)]};
    default:
      return {title: [`Record ${kind} `, createName(name), ` = ${JSON.stringify(value)}`]};
  }
}

/** An outcome is placed at the time of its recording, which a hold puts after the deadline. */
function describeWaitEntry(wait) {
  const isSleep = wait.names.length === 0;
  const sleep = wait.retriedStep ? ['Backoff of step ', createName(wait.retriedStep)] : 'Sleep';
  const timeout =
    wait.deadline == null
      ? 'No timeout'
      : `Until ${formatDeadline(wait.deadline, wait.postponedMs)}`;
  const opening = {
    time: wait.openedAt,
    lane: 'handler',
    state: wait.outcome == null ? 'waiting' : undefined,
    title: isSleep ? sleep : ['Wait ', ...describeWait({names: wait.names})],
    details: [
      createElement('p.muted', {}, timeout, wait.closeOnTimeout && ', then refuse the event'),
    ],
  };
  if (wait.outcome == null) {
    return [opening];
  }
  const outcome = {
    time: wait.recordedAt,
    lane: 'handler',
    state: wait.outcome,
    title: 'Wait ended',
  };
  if (wait.outcome === 'timeout') {
    // An event of the same millisecond came too late, and so follows the timeout.
    outcome.sortKey = Math.max(wait.openedAt, wait.recordedAt - 0.5);
    Object.assign(
      outcome,
      isSleep
        ? {state: undefined, title: [sleep, ' ended']}
        : {title: ['No event ', ...describeWait({names: wait.names})]},
    );
  } else if (wait.outcome === 'event') {
    outcome.state = 'received';
    outcome.title =
      wait.events.length === 1
        ? [`Read #${wait.events[0].sequence} `, createEventName(wait.events[0].name)]
        : `Read ${wait.events.length} events, #${wait.events[0].sequence} to #${wait.events.at(-1).sequence}`;
  }
  return [opening, outcome];
}

function createListItem({time, lane, state, title, position, details = []}, index, items) {
  const [date, clock] = time === Infinity ? [] : formatTime(time).split(' ');
  const isNewDate = index === 0 || !formatTime(items[index - 1].time).startsWith(date);
  return createElement(
    `li.${lane}.${getTone(state)}`,
    {},
    createElement(
      'time',
      {},
      isNewDate && createElement('small', {}, date),
      clock,
      position != null && createElement('i', {}, `position ${position}`),
    ),
    createElement(
      'div.item',
      {},
      createElement('div.title', {}, createElement('span', {}, title), state && createBadge(state)),
      details,
    ),
  );
}
