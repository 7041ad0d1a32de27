// The erasure of one closed run: a dry run, then the erasure or the reason for its refusal.

import {sendJson} from './api.js';
import {openDryRunDialog} from './dialog.js';
import {createButton, createName} from './dom.js';

export const ERASE_EXPLANATION =
  'An erasure removes the input, payloads, history, result, messages and labels of a closed run.';

export const ERASE_ACKNOWLEDGEMENT = 'I accept that this cannot be undone, and rules out a reset.';

/** The preconditions confine the request to `run` as the user has seen it. */
export function createEraseBody({instanceId, closedAt}) {
  return {instanceId, closedAt};
}

export function createEraseButton(run, reload) {
  const requestErasure = (dryRun) =>
    sendJson('DELETE', ['v1', 'runs', run.runId, 'data'], {...createEraseBody(run), dryRun});
  const dialog = {
    title: ['Erase ', createName(run.runId)],
    explanation: ERASE_EXPLANATION,
    startsAtOnce: true,
    startDryRun: async (values, {output, confirm}) => {
      await requestErasure(true);
      const erase = () => requestErasure(false).then(({outcome}) => `Outcome: ${outcome}`);
      output.append(confirm('Erase run', ERASE_ACKNOWLEDGEMENT, erase));
    },
  };
  return createButton('Erase', () => openDryRunDialog(dialog, reload), 'danger');
}
