// Builds elements. Strings become text nodes and are never parsed as markup.

/** Creates an element from "tag.class1.class2", its properties and its children. */
export function createElement(selector, properties = {}, ...children) {
  const [tag, ...classes] = selector.split('.');
  const element = Object.assign(document.createElement(tag), properties);
  element.classList.add(...classes);
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children.flat());
  return element;
}

/**
 * Isolates users' text, so that its direction controls cannot reorder its surroundings. Quotes
 * make white space at either end visible.
 */
export function createName(text) {
  return createElement('bdi.name', {}, /^\s|\s$/.test(text) ? `"${text}"` : text);
}

export function joinWithCommas(items) {
  return items.flatMap((item, index) => (index === 0 ? [item] : [', ', item]));
}

export function isDialogOpen() {
  return document.querySelector('dialog[open]') !== null;
}

/** Returns a list of terms and their values, without the terms that have none. */
export function createDefinitions(entries) {
  return createElement(
    'dl',
    {},
    entries
      .filter(([, value]) => value)
      .flatMap(([term, value]) => [createElement('dt', {}, term), createElement('dd', {}, value)]),
  );
}

/** The dead letters of a key have this prefix and the key as their run ID. */
export const KEY_RECORD_PREFIX = 'mailrun:key:';

export function createKeyLink(key) {
  return createElement('a', {href: getKeyHash(key)}, createName(key));
}

export function getKeyHash(key) {
  return `#/keys?${new URLSearchParams({key})}`;
}

export function createRunLink(runId) {
  return createElement('a', {href: getRunHash(runId)}, createName(runId));
}

/** Returns a link for each label of `run`, to the search for it. */
export function createLabelLinks(run) {
  return Object.entries(run.labels ?? {})
    .map(([name, value]) => `${name}:${value}`)
    .map((label) =>
      createElement('a.label', {href: `#/runs?${new URLSearchParams({label})}`}, createName(label)),
    );
}

export function getRunHash(runId) {
  return `#/run?${new URLSearchParams({id: runId})}`;
}

const TONES = {
  good: ['active', 'healthy', 'completed', 'read', 'received', 'accepted', 'started', 'ok'],
  info: ['running', 'unread', 'waiting', 'forwarded', 'pending', 'queued'],
  warning: [
    ...['draining', 'degraded', 'rebalancing', 'silent', 'verifying'],
    ...['parked', 'cancelling', 'timeout', 'retrying', 'reset', 'forced'],
  ],
  bad: ['dead', 'unavailable', 'unconfirmed', 'copied', 'lost', 'failed', 'dead_letter', 'no_worker'],
};

export function getTone(state) {
  return Object.keys(TONES).find((tone) => TONES[tone].includes(state)) ?? 'neutral';
}

export function createBadge(state) {
  return createElement(`span.badge.${getTone(state)}`, {}, state.replaceAll('_', ' '));
}

export function createButton(label, onclick, style = 'plain') {
  return createElement(`button.${style}`, {type: 'button', onclick}, label);
}

export function createField(label, control) {
  return createElement('label', {}, createElement('span', {}, label), control);
}

export function createHeading(title, ...controls) {
  return createElement('div.heading', {}, createElement('h1', {}, title), ...controls);
}

export function createCard(title, ...children) {
  return createElement('section.card', {}, title && createElement('h2', {}, title), ...children);
}

export function createAlert(message) {
  return createElement('p.alert', {role: 'alert'}, message);
}

/** `columns` maps each title to a function from an item to the content of its cell. */
export function createTable(columns, items) {
  const titles = Object.keys(columns).map((title) => createElement('th', {}, title));
  return createElement(
    'table',
    {},
    createElement('thead', {}, createElement('tr', {}, titles)),
    createElement(
      'tbody',
      {},
      items.map((item) => createRow(columns, item)),
    ),
  );
}

export function createRow(columns, item) {
  const cells = Object.entries(columns).map(([title, render]) => {
    const cell = createElement('td', {}, render(item));
    // A narrow screen shows the title in each cell.
    cell.dataset.title = title;
    return cell;
  });
  return createElement('tr', {}, cells);
}

const NOTICE_DURATION_MS = 6000;
let noticeTimer;

export function showNotice(message) {
  const notice = document.getElementById('notice');
  Object.assign(notice, {textContent: message, hidden: false});
  clearTimeout(noticeTimer);
  noticeTimer = setTimeout(() => (notice.hidden = true), NOTICE_DURATION_MS);
}
