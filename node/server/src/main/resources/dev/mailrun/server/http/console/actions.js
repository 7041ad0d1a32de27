// The buttons and dialogs that change a run or a dead letter.

import {describeDoubt, encodeHeaderValue, postJson, requestJson} from './api.js';
import {createDeadLetterDetail} from './dead-letter-detail.js';
import {createCheckbox, createInput, openDialog} from './dialog.js';
import {createButton, createElement, createField, createName} from './dom.js';
import {createEraseButton} from './erase.js';
import {createResetButton} from './reset.js';

export const CANCEL_EXPLANATION =
  'The mailbox closes at once, and the handler may run compensation steps.';
export const PARKED_CANCEL_EXPLANATION =
  'A parked run stays parked until its handler can run again, unless it was parked on failure. To close it now, terminate it.';
export const TERMINATE_EXPLANATION = 'The run closes without running its handler again.';

const REFERENCE_ID_BYTES = 8;

export function createRunActions(run, reload) {
  const path = ['v1', 'runs', run.runId];
  const createStopButton = (action, label, explanation) =>
    createButton(
      label,
      () =>
        openDialog(
          {
            title: [`${label} `, createName(run.runId)],
            explanation,
            fields: [createInput('Reason', 'reason')],
            submitLabel: `${label} run`,
            submit: ({reason}) => postJson([...path, action], {reason}).then(describeOutcome),
          },
          reload,
        ),
      'danger',
    );
  const resumeDialog = {
    title: ['Resume ', createName(run.runId)],
    explanation:
      run.status === 'parked'
        ? 'A worker runs the handler again now. If the run was parked on failure, its step gets new attempts.'
        : 'The backoff ends, and the next attempt of the step starts now.',
    submitLabel: 'Resume run',
    submit: () => postJson([...path, 'resume']).then(describeOutcome),
  };
  return run.closedAt != null
    ? run.erasedAt == null && [
        run.status === 'failed' && createResetButton(run, reload),
        createEraseButton(run, reload),
      ]
    : [
        createButton('Send event', () => openSendDialog(run, reload), 'primary'),
        (run.status === 'parked' || Boolean(run.openWait?.retriedStep)) &&
          createButton('Resume', () => openDialog(resumeDialog, reload)),
        createHoldButton(path, createName(run.runId), run.timeoutsHeld, reload),
        createStopButton(
          'cancel',
          'Cancel',
          [CANCEL_EXPLANATION, run.status === 'parked' && ` ${PARKED_CANCEL_EXPLANATION}`],
        ),
        createStopButton('terminate', 'Terminate', TERMINATE_EXPLANATION),
      ];
}

/** Holds or releases the timeouts of the run or cluster at `path`. */
export function createHoldButton(path, subject, isHeld, reload) {
  const label = isHeld ? 'Release timeouts' : 'Hold timeouts';
  const dialog = {
    title: [`${label} of `, subject],
    explanation: isHeld
      ? 'Overdue waits time out at once, unless another hold applies to them.'
      : 'Waits for events and children stay open after their deadlines, until you release them.',
    submitLabel: label,
    submit: () =>
      postJson([...path, 'timeouts', isHeld ? 'release' : 'hold']).then(() =>
        describeOutcome({outcome: isHeld ? 'released' : 'held'}),
      ),
  };
  return createButton(label, () => openDialog(dialog, reload));
}

export function createDeadLetterActions(runId, event, reload) {
  const path = ['v1', 'dead-letters', runId, event.sequence];
  const createTitle = (verb) => [
    `${verb} `,
    createName(event.name),
    ` #${event.sequence} of `,
    createName(runId),
  ];
  const resend = () => {
    // Empty until a target refuses because of an equal event. The choice is for that target alone.
    const duplicateChoice = createElement('div');
    const spaceChoice = createElement('div');
    const offerDuplicate = (error) => {
      if (error.code === 'force_required') {
        duplicateChoice.replaceChildren(
          createCheckbox('Store it although that run has an equal event', 'forceDuplicate'),
        );
      }
      throw error;
    };
    openDialog(
      {
        title: createTitle('Re-send'),
        explanation: 'The event moves to one run. If that run refuses it, it stays a dead letter.',
        fields: [
          createInput('Target run ID', 'runId', {
            required: true,
            oninput: ({target: {value}}) => {
              duplicateChoice.replaceChildren();
              spaceChoice.replaceChildren(
                value === value.trim()
                  ? ''
                  : createCheckbox('The ID begins or ends with a space', '', {required: true}),
              );
            },
          }),
          spaceChoice,
          createInput('Workflow to start if that run does not exist', 'workflow'),
          event.cause !== 'unread' && createDeadLetterDetail(event),
          event.cause !== 'unread' &&
            createCheckbox('Re-send it although its effects may repeat', 'force', {required: true}),
          duplicateChoice,
        ],
        submitLabel: 'Re-send event',
        submit: async ({runId: targetRunId, workflow, force, forceDuplicate}) => {
          const startsRun = workflow && (await isRunMissing(targetRunId));
          const result = await postJson([...path, 'resend'], {
            runId: targetRunId,
            startWorkflow: workflow || undefined,
            force: force ? true : undefined,
            forceDuplicate: forceDuplicate ? true : undefined,
          }).catch(offerDuplicate);
          const remark = startsRun ? ` of a new run of the workflow "${workflow}"` : '';
          return describeOutcome(result) + remark;
        },
      },
      reload,
    );
  };
  const acknowledge = () =>
    openDialog(
      {
        title: createTitle('Acknowledge'),
        explanation: 'The event leaves the dead letters, and expires with its run.',
        submitLabel: 'Acknowledge event',
        submit: () => postJson([...path, 'acknowledge']).then(describeOutcome),
      },
      reload,
    );
  return createElement(
    'div.actions',
    {},
    createButton('Re-send', resend),
    createButton('Acknowledge', acknowledge),
  );
}

function isRunMissing(runId) {
  return requestJson(['v1', 'runs', runId]).then(
    () => false,
    (error) => error.code === 'run_not_found',
  );
}

function generateReferenceId() {
  const random = crypto.getRandomValues(new Uint8Array(REFERENCE_ID_BYTES));
  return `console-${Array.from(random, (byte) => byte.toString(16).padStart(2, '0')).join('')}`;
}

/**
 * The reference ID is chosen before the first attempt, and the tab keeps it while a send to the run
 * is in doubt. Sending again thus adds nothing, also from a new dialog or after a reload.
 */
function openSendDialog(run, reload) {
  const storageKey = `mailrun.unconfirmed-send.${run.runId}`;
  const unconfirmed = JSON.parse(sessionStorage.getItem(storageKey));
  openDialog(
    {
      title: ['Send an event to ', createName(run.runId)],
      explanation:
        unconfirmed &&
        'This send was not confirmed. Repeating it is safe; for another event, change the reference ID.',
      fields: [
        createInput('Event name', 'eventName', {
          required: true,
          value: unconfirmed?.eventName ?? run.openWait?.names[0] ?? '',
        }),
        createInput('Reference ID', 'referenceId', {
          required: true,
          value: unconfirmed?.referenceId ?? generateReferenceId(),
        }),
        createInput('Content type', 'contentType', {
          required: true,
          value: unconfirmed?.contentType ?? 'application/json',
        }),
        createField(
          'Payload',
          createElement('textarea', {
            name: 'payload',
            rows: 6,
            value: unconfirmed?.payload ?? '{}',
            spellcheck: false,
          }),
        ),
      ],
      submitLabel: 'Send',
      submit: async (values) => {
        const {eventName, referenceId, contentType, payload} = values;
        checkPayload(contentType, payload);
        const headers = {
          'Idempotency-Key': encodeHeaderValue(referenceId),
          'Content-Type': contentType,
        };
        const earlierAttempt = sessionStorage.getItem(storageKey);
        sessionStorage.setItem(storageKey, JSON.stringify(values));
        const result = await requestJson(['v1', 'runs', run.runId, 'events', eventName], {
          method: 'POST',
          headers,
          body: payload,
        }).catch((error) => {
          if (error.isRefusal && earlierAttempt) {
            sessionStorage.setItem(storageKey, earlierAttempt);
            error.message = describeDoubt(error.message);
          } else if (error.isRefusal) {
            sessionStorage.removeItem(storageKey);
          }
          throw error;
        });
        sessionStorage.removeItem(storageKey);
        if (result.conflict) {
          throw new Error(
            `This event was not stored: event #${result.sequence} has that reference ID, with another name or payload. To store both, change the reference ID.`,
          );
        }
        return describeOutcome(result);
      },
    },
    reload,
  );
}

/** An accepted event cannot be taken back, so these errors are reported before the send. */
function checkPayload(contentType, payload) {
  if (!/^[ -~]+$/.test(contentType)) {
    throw new Error('Nothing was sent. The content type must be printable ASCII.');
  }
  if (contentType === 'application/json') {
    try {
      JSON.parse(payload);
    } catch (error) {
      throw new Error(`Nothing was sent. The payload is not valid JSON: ${error.message}`);
    }
  }
}

function describeOutcome({outcome, sequence, conflict, conflictUnknown, detail}) {
  const position = sequence ? ` as event #${sequence}` : '';
  let remark = detail ? `. ${detail}` : '';
  if (conflict) {
    remark = '. That event has another name or payload, and stands';
  } else if (conflictUnknown) {
    remark = '. Its payload can no longer be compared, and stands';
  }
  return `Outcome: ${outcome.replaceAll('_', ' ')}${position}${remark}`;
}
