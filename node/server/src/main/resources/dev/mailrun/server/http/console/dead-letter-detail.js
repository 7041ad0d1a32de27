// Explains why an event is a dead letter, what it may have caused, and where it was re-sent.

import {createElement, createName, createRunLink, joinWithCommas} from './dom.js';

const CAUSES = {
  unread: 'No handler received it.',
  undecodable: 'The handler failed to decode it: ',
  unfinished: 'The run failed or was terminated after reading it, or a purged run may have received it.',
};

export function createDeadLetterDetail(letter) {
  const {cause, decodeError, refusedByRunId, resentToRunId, resentSequence} = letter;
  return createElement(
    'div.cause',
    {},
    createElement('p', {}, CAUSES[cause], decodeError != null && createName(decodeError)),
    refusedByRunId != null && createElement('p', {}, 'Refused by ', createRunLink(refusedByRunId)),
    cause !== 'unread' && createCompletedSteps(letter),
    resentToRunId != null &&
      createElement(
        'p',
        {},
        resentSequence ? `Re-sent as event #${resentSequence} of ` : 'Being re-sent to ',
        createRunLink(resentToRunId),
      ),
  );
}

function createCompletedSteps({completedSteps, completedStepCount}) {
  const omittedCount = completedStepCount - completedSteps.length;
  return createElement(
    'p',
    {},
    completedStepCount === 0 ? 'No step has completed since.' : 'Steps completed since: ',
    joinWithCommas(completedSteps.map(createName)),
    omittedCount > 0 && ` and ${omittedCount} more`,
  );
}
