// Shows the view that the URL's fragment names, or the sign-in form.

import {clearToken, hasToken, sendRequest, setToken} from './api.js';
import {createClusterView} from './cluster.js';
import {createDeadLetterView} from './dead-letters.js';
import {createAlert, createCard, createElement, createField, getRunHash} from './dom.js';
import {createKeyView} from './key.js';
import {createLoadFailure} from './loading.js';
import {enterPosition} from './position.js';
import {createRunView} from './run.js';
import {createRunListView} from './runs.js';
import {createWorkflowView} from './workflows.js';

const VIEWS = new Map([
  ['#/cluster', {section: '#/cluster', create: createClusterView}],
  ['#/workflows', {section: '#/workflows', create: createWorkflowView}],
  ['#/runs', {section: '#/runs', create: createRunListView}],
  ['#/run', {section: '#/runs', create: createRunView}],
  ['#/keys', {section: '#/keys', create: createKeyView}],
  ['#/dead-letters', {section: '#/dead-letters', create: createDeadLetterView}],
]);

const SIGN_IN_TIMEOUT_MS = 2000;

const main = document.querySelector('main');
const signOutButton = document.getElementById('sign-out');
let currentView = new AbortController();
let shownPosition = null;

/** Ends the current view, so that its polling stops and its late answers are ignored. */
function beginView() {
  currentView.abort();
  currentView = new AbortController();
  document.querySelector('dialog')?.close();
  signOutButton.hidden = !hasToken();
  main.inert = false;
  return currentView.signal;
}

async function showView() {
  const signal = beginView();
  const [path, ...query] = location.hash.split('?');
  const {section, create} = VIEWS.get(path) ?? VIEWS.get('#/cluster');
  for (const link of document.querySelectorAll('nav a')) {
    link.ariaCurrent = link.hash === section ? 'page' : null;
  }
  const position = enterPosition();
  if (position === shownPosition) {
    // The old content keeps the page's height, and thus its scroll offset, during a reload.
    main.inert = true;
  } else {
    shownPosition = null;
    main.replaceChildren(createElement('p.placeholder', {}, 'Loading…'));
  }
  const content = await create({
    parameters: new URLSearchParams(query.join('?')),
    signal,
    position,
    // A dialog of this view may close because the user has left it.
    reload: () => signal.aborted || showView(),
  }).catch((error) => createLoadFailure(error, signal, showView));
  if (!signal.aborted) {
    main.replaceChildren(...content.filter(Boolean));
    main.inert = false;
    shownPosition = position;
    position.restoreScroll();
  }
}

function showSignIn() {
  clearToken();
  if (document.getElementById('sign-in')) {
    return;
  }
  beginView();
  shownPosition = null;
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
    'The token needs the read right. Sending also needs send, changing runs operate, and changing the cluster admin.';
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

/** Only a refusal of the token fails, so that the console also opens during an outage. */
async function signIn(token) {
  setToken(token);
  try {
    await sendRequest(['v1', 'runs'], {query: {pageSize: 1}, timeoutMs: SIGN_IN_TIMEOUT_MS});
  } catch (error) {
    if (!error.isRetryable) {
      clearToken();
      throw error;
    }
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
  if (location.hash !== hash) {
    history.pushState(null, '', hash);
  }
  showView();
  event.target.reset();
};
addEventListener('unauthenticated', showSignIn);
addEventListener('popstate', showView);
showView();
