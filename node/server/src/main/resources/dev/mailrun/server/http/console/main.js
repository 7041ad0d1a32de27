// Shows the view that the URL's fragment names, or the sign-in form.

import {clearToken, hasToken, sendRequest, setToken} from './api.js';
import {createClusterView} from './cluster.js';
import {createDeadLetterView} from './dead-letters.js';
import {
  createAlert,
  createButton,
  createCard,
  createElement,
  createField,
  getRunHash,
} from './dom.js';
import {createKeyView} from './key.js';
import {createRunView} from './run.js';
import {createRunListView} from './runs.js';

const VIEWS = new Map([
  ['#/cluster', {section: '#/cluster', create: createClusterView}],
  ['#/runs', {section: '#/runs', create: createRunListView}],
  ['#/run', {section: '#/runs', create: createRunView}],
  ['#/keys', {section: '#/keys', create: createKeyView}],
  ['#/dead-letters', {section: '#/dead-letters', create: createDeadLetterView}],
]);

const RETRY_INTERVAL_MS = 2000;

const main = document.querySelector('main');
const signOutButton = document.getElementById('sign-out');
let currentView = new AbortController();

/** Ends the current view, so that its polling stops and its late answers are ignored. */
function beginView() {
  currentView.abort();
  currentView = new AbortController();
  document.querySelector('dialog')?.close();
  signOutButton.hidden = !hasToken();
  return currentView.signal;
}

async function showView() {
  const signal = beginView();
  const [path, ...query] = location.hash.split('?');
  const {section, create} = VIEWS.get(path) ?? VIEWS.get('#/cluster');
  for (const link of document.querySelectorAll('nav a')) {
    link.ariaCurrent = link.hash === section ? 'page' : null;
  }
  main.replaceChildren(createElement('p.placeholder', {}, 'Loading…'));
  const content = await create({
    parameters: new URLSearchParams(query.join('?')),
    signal,
    reload: showView,
  }).catch((error) => {
    if (error.isRetryable) {
      setTimeout(() => signal.aborted || showView(), RETRY_INTERVAL_MS);
    }
    return [createAlert(error.message), createButton('Refresh', showView)];
  });
  if (!signal.aborted) {
    main.replaceChildren(...content.filter(Boolean));
  }
}

function showSignIn() {
  clearToken();
  if (document.getElementById('sign-in')) {
    return;
  }
  beginView();
  const token = createElement('input', {
    name: 'token',
    type: 'password',
    required: true,
    autocomplete: 'off',
  });
  const status = createElement('div');
  const onsubmit = (event) => {
    event.preventDefault();
    signIn(token.value.trim()).catch((error) => status.replaceChildren(createAlert(error.message)));
  };
  const hint =
    'A token with the read right shows everything. Sending needs the send right, and other changes need admin.';
  main.replaceChildren(
    createElement(
      'form',
      {id: 'sign-in', onsubmit},
      createCard(
        'Sign in',
        createElement('p.muted', {}, hint),
        createField('Access token', token),
        status,
        createElement('button.primary', {}, 'Sign in'),
      ),
    ),
  );
  token.focus();
}

async function signIn(token) {
  setToken(token);
  try {
    await sendRequest(['metrics']);
  } catch (error) {
    clearToken();
    throw error;
  }
  await showView();
}

signOutButton.onclick = () => {
  // The next user of the tab must not see unconfirmed sends.
  sessionStorage.clear();
  showSignIn();
};
document.getElementById('open-run').onsubmit = (event) => {
  event.preventDefault();
  const hash = getRunHash(event.target.elements.runId.value);
  if (location.hash === hash) {
    showView();
  }
  location.hash = hash;
  event.target.reset();
};
addEventListener('unauthenticated', showSignIn);
addEventListener('hashchange', showView);
showView();
