// The list of dead letters.

import {createDeadLetterActions} from './actions.js';
import {createDeadLetterDetail} from './dead-letter-detail.js';
import {
  createElement,
  createHeading,
  createKeyLink,
  createName,
  createRunLink,
  KEY_RECORD_PREFIX,
} from './dom.js';
import {formatTime} from './format.js';
import {createPagedTable} from './paged-table.js';
import {createEventPayload} from './payload.js';

export async function createDeadLetterView(view) {
  const columns = {
    Run: (letter) =>
      letter.runId === KEY_RECORD_PREFIX + letter.key
        ? ['Key ', createKeyLink(letter.key)]
        : createRunLink(letter.runId),
    Workflow: (letter) => createName(letter.workflow),
    Event: (letter) => [
      createName(letter.name),
      ` #${letter.sequence}`,
      createEventPayload(letter.runId, letter.sequence),
    ],
    'Reference ID': (letter) => createName(letter.referenceId),
    'Accepted (UTC)': (letter) => formatTime(letter.acceptedAt),
    Cause: createDeadLetterDetail,
    Actions: (letter) => createDeadLetterActions(letter.runId, letter, view.reload),
  };
  const table = await createPagedTable(
    {
      segments: ['v1', 'dead-letters'],
      field: 'deadLetters',
      columns,
      emptyMessage: 'There are no dead letters.',
    },
    view,
  );
  const explanation = 'Accepted events that no handler finished acting on';
  return [createHeading('Dead letters', createElement('span.muted', {}, explanation)), table];
}
