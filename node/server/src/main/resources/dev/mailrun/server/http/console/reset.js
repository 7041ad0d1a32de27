// The reset of one failed run: a dry run, then the reset or the reason for its refusal.

import {postJson} from './api.js';
import {createCheckbox, createInput, openDryRunDialog} from './dialog.js';
import {createAlert, createButton, createElement, createName} from './dom.js';
import {formatCount} from './format.js';

export const RESET_EXPLANATION =
  'A reset reopens a failed run at its failed step. Deploy the fix first, or the run fails again. A cancelled or terminated run cannot be reset.';

export const FORCE_ACKNOWLEDGEMENT =
  'I accept that effects, such as a shipment or a refund, may repeat. Force also overrides the risks that follow the first reason.';

/** Other refusals may end by themselves, and a forced reset would then override an unseen risk. */
export function namesForce(reason) {
  return reason.includes('; set force to ');
}

export function createResetFields() {
  return [
    createCheckbox('Hold timeouts, until refused events are sent again', 'holdTimeouts'),
    createCheckbox('Give further steps new idempotency keys', 'newIdempotencyKeys'),
  ];
}

/** The preconditions confine the request to the failure of `run` that the user has seen. */
export function createResetBody({position, holdTimeouts, newIdempotencyKeys, force}, run) {
  return {
    position: position ? Number(position) : undefined,
    holdTimeouts: Boolean(holdTimeouts),
    newIdempotencyKeys: Boolean(newIdempotencyKeys),
    force: Boolean(force),
    instanceId: run.instanceId,
    closedAt: run.closedAt,
  };
}

export function createResetButton(run, reload) {
  const dialog = {
    title: ['Reset ', createName(run.runId)],
    explanation: RESET_EXPLANATION,
    startsAtOnce: true,
    startDryRun: (values, steps) => offerReset(run, values, steps),
  };
  return createButton('Reset', () => {
    const position = createInput('First history position to discard', 'position', {
      type: 'number',
      min: 0,
      placeholder: 'The failed step',
    });
    openDryRunDialog({...dialog, fields: [position, ...createResetFields()]}, reload);
  });
}

async function offerReset(run, values, {output, confirm}) {
  const requestReset = (fields) =>
    postJson(['v1', 'runs', run.runId, 'reset'], {...createResetBody(values, run), ...fields});

  async function offerStep(force) {
    const {position} = await requestReset({force, dryRun: true});
    const discarded = formatCount(run.historyLength - position, 'history entry', 'history entries');
    const applyReset = () =>
      requestReset({force}).then(
        (answer) => `Outcome: reset to position ${answer.position}`,
        force ? undefined : showRefusal,
      );
    output.append(
      createElement(
        'p',
        {},
        `A ${force ? 'forced ' : ''}reset discards ${discarded}, from position ${position}.`,
      ),
      confirm(force ? 'Force reset' : 'Reset run', force && FORCE_ACKNOWLEDGEMENT, applyReset),
    );
  }

  async function showRefusal(error) {
    if (error.code !== 'reset_refused') {
      throw error;
    }
    output.replaceChildren(createAlert(error.message));
    if (namesForce(error.message)) {
      await offerStep(true);
    } else {
      output.append(createElement('p.muted', {}, 'Force does not override this.'));
    }
  }

  await offerStep(false).catch(showRefusal);
}
