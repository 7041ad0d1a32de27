// One run: its description, its actions and its timeline.

import {createRunActions, PARKED_CANCEL_EXPLANATION} from './actions.js';
import {requestJson} from './api.js';
import {
  createAlert,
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
  joinWithCommas,
} from './dom.js';
import {formatNumber, formatTime} from './format.js';
import {createEmbeddedPayload, createHeaderList, createLazyDisclosure} from './payload.js';
import {
  createDiscardedHistory,
  createFailure,
  createTimeline,
  describeIteration,
  describeWait,
} from './timeline.js';

/** Covers the handler's reaction to a change that was just made on this page. */
const CLOSE_WAIT_MS = 3000;

export async function createRunView(view) {
  const {parameters, signal, reload} = view;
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
  const headers = createHeaderList(run.headers);
  return [
    createHeading([createName(run.runId), createBadge(run.status)], actions),
    run.noWorker && createAlert(['No worker hosts the workflow ', createName(run.workflow), '.']),
    run.status === 'cancelled' && createElement('p.muted', {}, 'Only a failed run can be reset.'),
    run.status === 'parked' &&
      run.cancelRequested &&
      createAlert(`The cancellation is recorded. ${PARKED_CANCEL_EXPLANATION}`),
    createElement(
      'div.columns',
      {},
      createElement(
        'div.stack.state',
        {},
        cause,
        run.retryingStep && createRetryCard(run.retryingStep),
        run.permitRequest && createLimitCard(run.permitRequest),
        createDetails(run),
        loops,
        values,
        headers && createCard('Headers', headers),
      ),
      createElement(
        'div.stack',
        {},
        await createTimeline(run, view),
        run.resets.toReversed().map((reset) => createResetCard(run, reset, signal)),
      ),
    ),
  ];
}

function createRetryCard({name, failure, failedAt, nextAttemptAt}) {
  return createCard(
    ['Retrying step ', createName(name)],
    failure && createFailure(failure),
    createDefinitions([
      ['Last failure', formatTime(failedAt)],
      ['Next attempt', nextAttemptAt == null ? 'Due or in progress' : formatTime(nextAttemptAt)],
    ]),
  );
}

function createLimitCard({step, requestedAt, limits}) {
  const describeLimit = ({name, count, perSecond, usedCount, waitingCount}) => [
    count == null ? 'Rate limit' : 'Concurrency limit',
    [
      createName(name),
      count == null ? `: ${perSecond} a second` : `: ${formatNumber(count)} at once`,
      count != null && usedCount != null && `, ${formatNumber(usedCount)} in use`,
      waitingCount != null && `, ${formatNumber(waitingCount)} waiting`,
    ],
  ];
  return createCard(
    ['Step ', createName(step), ' waits for a limit'],
    createDefinitions([...limits.map(describeLimit), ['Since', formatTime(requestedAt)]]),
  );
}

function createResetCard(run, reset, signal) {
  return createCard(
    [`Reset ${reset.number} `, reset.forced && createBadge('forced')],
    createDefinitions([
      ['Time', formatTime(reset.resetAt)],
      ['Discarded entries', `${formatNumber(reset.discardedCount)} from position ${reset.position}`],
      ['Idempotency keys', reset.newIdempotencyKeys && 'New'],
      ['Failure', createFailure(reset.failure)],
    ]),
    createLazyDisclosure('Discarded history', () => createDiscardedHistory(run, reset, signal)),
  );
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
    ['Erased', formatTime(run.erasedAt)],
    ['Waiting', run.openWait && describeWait(run.openWait)],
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
  return keys.length > 0 && joinWithCommas(keys.map(({key}) => createKeyLink(key)));
}
