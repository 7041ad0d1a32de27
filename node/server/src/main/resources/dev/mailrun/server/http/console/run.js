// One run: its description, its actions and its timeline.

import {createRunActions} from './actions.js';
import {requestJson} from './api.js';
import {
  createBadge,
  createButton,
  createCard,
  createDefinitions,
  createElement,
  createHeading,
  createKeyLink,
  createLabelLinks,
  createName,
  createRunLink,
  isDialogOpen,
} from './dom.js';
import {formatNumber, formatTime} from './format.js';
import {createEmbeddedPayload} from './payload.js';
import {createFailure, createTimeline, describeIteration, describeWait} from './timeline.js';

/** Covers the handler's reaction to a change that was just made on this page. */
const CLOSE_WAIT_MS = 3000;

export async function createRunView({parameters, signal, reload}) {
  const path = ['v1', 'runs', parameters.get('id') ?? ''];
  const run = await requestJson(path);
  if (run.closedAt == null) {
    requestJson(path, {query: {waitMs: CLOSE_WAIT_MS}}).then(
      ({closedAt}) => closedAt == null || signal.aborted || isDialogOpen() || reload(),
      () => {},
    );
  }
  const actions = createElement(
    'div.actions',
    {},
    createButton('Refresh', reload),
    createRunActions(run, reload),
  );
  const values = [
    ['Input', 'input'],
    ['Status value', 'statusValue'],
    ['Result', 'result'],
  ]
    .map(([title, field]) => [title, createEmbeddedPayload(run, field)])
    .filter(([, content]) => content)
    .map(([title, content]) => createCard(title, content));
  const loops = (run.loops ?? []).map((loop) =>
    createCard(
      'Loop state',
      createElement('p.muted', {}, describeIteration(loop)),
      createEmbeddedPayload(loop, 'state'),
    ),
  );
  const cause = run.failure && createCard('Cause', createFailure(run.failure));
  return [
    createHeading([createName(run.runId), createBadge(run.status)], actions),
    createElement(
      'div.columns',
      {},
      await createTimeline(run, reload),
      createElement('div.stack', {}, cause, createDetails(run), loops, values),
    ),
  ];
}

function createDetails(run) {
  const holds = [run.timeoutsHeld && 'this run', run.clusterTimeoutsHeld && 'the cluster'].filter(
    Boolean,
  );
  const labels = createLabelLinks(run);
  const details = [
    ['Workflow', createName(run.workflow)],
    ['Labels', labels.length > 0 && labels],
    ['Started', formatTime(run.startedAt)],
    ['Closed', formatTime(run.closedAt)],
    ['Waiting', run.openWait && describeWait(run.openWait)],
    ['Retrying step', run.openWait?.retriedStep && createName(run.openWait.retriedStep)],
    ['Cancellation', run.cancelRequested && 'Requested'],
    ['Timeouts', holds.length > 0 && `held for ${holds.join(' and ')}`],
    ['Keys', createKeyLinks(run, false)],
    ['Subscriptions', createKeyLinks(run, true)],
    ['Events', formatNumber(run.eventCount)],
    ['Unread', formatNumber(run.unreadCount)],
    ['Dead letters', formatNumber(run.deadLetterCount)],
    ['Generation', run.generation > 0 && formatNumber(run.generation)],
    ['Parent', run.parentRunId && createRunLink(run.parentRunId)],
    ['Follow-up', run.followUpRunId && createRunLink(run.followUpRunId)],
  ];
  return createCard('Details', createDefinitions(details));
}

function createKeyLinks(run, isSubscription) {
  const keys = (run.keys ?? []).filter(({subscription}) => subscription === isSubscription);
  return keys.length > 0 && keys.flatMap(({key}, index) => [index > 0 && ', ', createKeyLink(key)]);
}
