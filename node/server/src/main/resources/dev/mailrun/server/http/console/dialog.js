// The modal forms through which every change is made.
//
// The key press or click that opens a dialog, or one of its steps, may come twice, and must not
// confirm it unseen. So Enter confirms only after an edit, and a double click counts once.

import {
  createAlert,
  createButton,
  createElement,
  createField,
  isDialogOpen,
  showNotice,
} from './dom.js';

export function createInput(label, name, properties = {}) {
  return createField(label, createElement('input', {name, autocomplete: 'off', ...properties}));
}

export function createCheckbox(label, name, properties = {}) {
  return createInput(label, name, {type: 'checkbox', ...properties});
}

/** `submit` gets the fields' values, and returns a notice. A failure reopens the dialog. */
export function openDialog({title, explanation, fields = [], submitLabel, submit}, reload) {
  const status = createElement('div');
  let isEdited = false;
  const onkeydown = (event) => {
    if (event.key === 'Enter' && event.target.tagName === 'INPUT' && !isEdited) {
      event.preventDefault();
    }
  };
  // A handler that returns false cancels the click.
  const submitButton = createElement('button.primary', {onclick: isFirstClick}, submitLabel);
  const onsubmit = async (event) => {
    event.preventDefault();
    submitButton.disabled = true;
    try {
      showNotice(await submit(readValues(event.target)));
      dialog.close();
      reloadUnlessDialogIsOpen(reload);
    } catch (error) {
      status.replaceChildren(createAlert(error.message));
      submitButton.disabled = false;
      showDialog(dialog);
    }
  };
  const dialog = createDialog(
    {title, explanation, submitButton},
    {onsubmit, onkeydown, oninput: () => (isEdited = true)},
    ...fields,
    status,
  );
  showDialog(dialog);
}

/**
 * Opens a dialog whose form only starts a dry run. An edit discards the result.
 *
 * `startDryRun(values, steps)` shows that result, with the button that makes the change:
 * - `steps.output` is the element for both, and `steps.signal` aborts when it is discarded.
 * - `steps.confirm(label, acknowledgement, change)` returns the button, which needs a checkbox
 *   first if there is an acknowledgement. A notice that `change` returns closes the dialog.
 */
export function openDryRunDialog({title, explanation, fields, startsAtOnce, startDryRun}, reload) {
  const result = createElement('div.result');
  const fieldset = createElement('fieldset', {}, fields);
  const submitButton = createElement('button', {}, 'Dry run');
  let attempt = new AbortController();
  let hasChanged = false;

  function discardResult() {
    attempt.abort();
    attempt = new AbortController();
    result.replaceChildren();
  }

  async function applyChange(change, output) {
    const controls = [fieldset, submitButton];
    controls.forEach((control) => (control.disabled = true));
    output.querySelectorAll('.confirmation').forEach((element) => element.remove());
    hasChanged = true;
    try {
      const notice = await change();
      if (notice) {
        showNotice(notice);
        dialog.close();
      }
    } catch (error) {
      output.append(createAlert(error.message));
      showDialog(dialog);
    }
    controls.forEach((control) => (control.disabled = false));
  }

  function onsubmit(event) {
    event.preventDefault();
    discardResult();
    const output = result.appendChild(createElement('div.stack'));
    const confirm = (label, acknowledgement, change) =>
      createConfirmation(label, acknowledgement, () => applyChange(change, output));
    const showError = (error) => output.append(createAlert(error.message));
    const steps = {output, signal: attempt.signal, confirm, showError};
    startDryRun(readValues(event.target), steps).catch(showError);
  }

  fieldset.oninput = discardResult;
  const dialog = createDialog({title, explanation, submitButton}, {onsubmit}, fieldset, result);
  dialog.addEventListener('close', () => {
    attempt.abort();
    if (hasChanged) {
      reloadUnlessDialogIsOpen(reload);
    }
  });
  showDialog(dialog);
  if (startsAtOnce) {
    submitButton.click();
  }
}

function createConfirmation(label, acknowledgement, onconfirm) {
  const button = createButton(
    label,
    (event) => isFirstClick(event) && onconfirm(),
    acknowledgement ? 'danger' : 'primary',
  );
  button.disabled = Boolean(acknowledgement);
  const onchange = (event) => (button.disabled = !event.target.checked);
  return createElement(
    'div.confirmation',
    {},
    acknowledgement ? createCheckbox(acknowledgement, '', {onchange}) : null,
    button,
  );
}

function createDialog({title, explanation, submitButton}, formProperties, ...content) {
  const dialog = createElement(
    'dialog',
    {onclose: () => dialog.open || dialog.remove()},
    createElement(
      'form',
      formProperties,
      createElement('h2', {}, title),
      explanation && createElement('p.muted', {}, explanation),
      content,
      createElement(
        'div.actions',
        {},
        createButton('Close', () => dialog.close()),
        submitButton,
      ),
    ),
  );
  return dialog;
}

function showDialog(dialog) {
  if (!dialog.open) {
    document.body.append(dialog);
    dialog.showModal();
  }
}

/** A reload would discard a dialog that was opened during the request. */
function reloadUnlessDialogIsOpen(reload) {
  if (!isDialogOpen()) {
    reload();
  }
}

function isFirstClick(event) {
  return event.detail <= 1;
}

function readValues(form) {
  return Object.fromEntries(new FormData(form));
}
