// Finds the run that holds a key, and shows its subscribers and queued events.

import {requestJson} from './api.js';
import {
  createCard,
  createDefinitions,
  createElement,
  createField,
  createHeading,
  createName,
  createRunLink,
  getKeyHash,
} from './dom.js';
import {formatNumber} from './format.js';

export async function createKeyView({parameters, reload}) {
  const key = parameters.get('key') ?? '';
  const onsubmit = (event) => {
    event.preventDefault();
    history.pushState(null, '', getKeyHash(event.target.elements.key.value));
    reload();
  };
  const form = createElement(
    'form.filter',
    {onsubmit},
    createField('Key', createElement('input', {name: 'key', value: key, required: true})),
    createElement('button.primary', {}, 'Find'),
  );
  return [createHeading('Keys'), form, key && createCard(createName(key), await describeKey(key))];
}

async function describeKey(key) {
  try {
    const {holder, subscriberCount, queuedCount} = await requestJson(['v1', 'keys', key]);
    return createDefinitions([
      ['Holder', holder == null ? 'None' : createRunLink(holder)],
      ['Subscribers', formatNumber(subscriberCount)],
      ['Queued events', formatNumber(queuedCount)],
    ]);
  } catch (error) {
    if (error.code !== 'key_not_found') {
      throw error;
    }
    return createElement('p.muted', {}, 'The key has no holder, subscriber or queued event.');
  }
}
