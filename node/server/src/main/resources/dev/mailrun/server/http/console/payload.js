// Shows payloads as text, whatever their content type claims.

import {requestJson, sendRequest} from './api.js';
import {createAlert, createDefinitions, createElement, createName} from './dom.js';
import {formatSize} from './format.js';

const MAX_SHOWN_CHARACTERS = 20_000;

export function createEventPayload(runId, sequence) {
  return createLazyDisclosure('Payload', () => fetchPayload(runId, sequence));
}

export function createEventReply(runId, sequence) {
  return createLazyDisclosure('Reply', async () => {
    const answer = await requestJson(['v1', 'runs', runId, 'events', sequence, 'reply']);
    return answer.replyState === 'replied'
      ? (createEmbeddedPayload(answer, 'reply') ?? createTextView('null'))
      : createAlert(`The reply is ${answer.replyState}.`);
  });
}

/** Returns a disclosure that fetches its content when it is opened. */
export function createLazyDisclosure(label, fetchContent) {
  const content = createElement('div');
  const ontoggle = async ({newState}) => {
    if (newState === 'open') {
      content.replaceChildren(await fetchContent().catch((error) => createAlert(error.message)));
    }
  };
  return createElement('details', {ontoggle}, createElement('summary', {}, label), content);
}

/** Returns the payload that the API embedded as `field` of `owner`, or null if there is none. */
export function createEmbeddedPayload(owner, field) {
  const base64 = owner[`${field}Base64`];
  if (base64) {
    return createBytesView(
      Uint8Array.from(atob(base64), (character) => character.charCodeAt(0)),
      owner[`${field}ContentType`],
    );
  }
  return owner[field] == null ? null : createTextView(JSON.stringify(owner[field], null, 2));
}

/** Returns null if there are no `headers`. */
export function createHeaderList(headers = {}) {
  const entries = Object.entries(headers).map((entry) => entry.map(createName));
  return entries.length > 0 ? createDefinitions(entries) : null;
}

export function createDisclosure(label, content) {
  return content && createElement('details', {}, createElement('summary', {}, label), content);
}

export function createTextView(text) {
  const omittedCount = text.length - MAX_SHOWN_CHARACTERS;
  const remark = omittedCount > 0 && createElement('i', {}, `\n… ${omittedCount} more characters`);
  return createElement('pre', {}, text.slice(0, MAX_SHOWN_CHARACTERS), remark);
}

async function fetchPayload(runId, sequence) {
  const response = await sendRequest(['v1', 'runs', runId, 'events', sequence, 'payload']);
  return createBytesView(
    new Uint8Array(await response.arrayBuffer()),
    response.headers.get('Content-Type'),
  );
}

function createBytesView(bytes, contentType) {
  const description = createElement('small', {}, `${contentType}, ${formatSize(bytes.length)}`);
  return createElement('div', {}, createTextView(decodeBytes(bytes)), description);
}

/** Returns the text of valid UTF-8, and otherwise a hexadecimal dump. */
function decodeBytes(bytes) {
  try {
    return new TextDecoder('utf-8', {fatal: true}).decode(bytes);
  } catch {
    return Array.from(bytes, (byte) => byte.toString(16).padStart(2, '0')).join(' ');
  }
}
