// Loads the pages of a list, and repeats a load that has failed.

import {createAlert, createButton, createElement} from './dom.js';

const RETRY_INTERVAL_MS = 2000;

/** Shows `error`, and calls `retry` once: after a delay if the error may pass, or on a click. */
export function createLoadFailure(error, signal, retry) {
  const retryOnce = () => {
    clearTimeout(timer);
    button.disabled = true;
    if (!signal.aborted) {
      retry();
    }
  };
  const timer = error.isRetryable ? setTimeout(retryOnce, RETRY_INTERVAL_MS) : undefined;
  const button = createButton('Retry', retryOnce);
  return [createAlert([error.message, error.isRetryable && ' Retrying…']), button];
}

/**
 * Loads `position.pageCount` pages of `list`, and returns the footer that loads further ones.
 *
 * `list.loadPage(number)` fetches a page, `list.render()` shows what has been fetched, and
 * `list.describeEnd()` returns null while more pages follow. If `loadPage` returns false, the page
 * is incomplete: the footer is then returned at once, and the search goes on until `signal` aborts.
 */
export async function createPagingFooter(list, {signal, position = {pageCount: 1}}) {
  const footer = createElement('div.footer');
  const {promise: incompletePage, resolve: reportIncompletePage} = Promise.withResolvers();
  let loadedCount = 0;

  function loadMore() {
    position.pageCount = loadedCount + 1;
    footer.replaceChildren('Loading…');
    loadPages();
  }

  async function loadPages() {
    try {
      while (loadedCount < position.pageCount && list.describeEnd() === null && !signal.aborted) {
        if ((await list.loadPage(loadedCount + 1)) === false) {
          list.render();
          footer.replaceChildren('Searching…');
          reportIncompletePage();
        } else {
          loadedCount++;
        }
      }
      footer.replaceChildren(list.describeEnd() ?? createButton('Load more', loadMore));
    } catch (error) {
      footer.replaceChildren(...createLoadFailure(error, signal, loadPages));
    }
    list.render();
    position.restoreScroll?.();
  }

  await Promise.race([loadPages(), incompletePage]);
  return footer;
}
