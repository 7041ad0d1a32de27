// A table that is filled from a paged list of the API.

import {requestJson} from './api.js';
import {createCard, createRow, createTable} from './dom.js';
import {createPagingFooter} from './loading.js';

const PAGE_SIZE = 50;

/** A search for rare runs shows its first results after this time. */
const RENDER_INTERVAL_MS = 500;

export async function createPagedTable({segments, query = {}, field, columns, emptyMessage}, view) {
  const table = createTable(columns, []);
  const items = [];
  let pageToken = '';

  // The API may answer with a short or empty page although more items follow.
  async function loadPage(pageNumber) {
    const itemLimit = pageNumber * PAGE_SIZE;
    const endTime = performance.now() + RENDER_INTERVAL_MS;
    while (pageToken !== null && items.length < itemLimit) {
      if (performance.now() > endTime) {
        return false;
      }
      const page = await requestJson(segments, {
        query: {...query, pageToken, pageSize: itemLimit - items.length},
        signal: view.signal,
      });
      items.push(...page[field]);
      pageToken = page.nextPageToken ?? null;
    }
    return true;
  }

  function render() {
    const rows = table.tBodies[0];
    rows.append(...items.slice(rows.childElementCount).map((item) => createRow(columns, item)));
  }

  function describeEnd() {
    if (pageToken !== null) {
      return null;
    }
    return items.length > 0 ? `${items.length} in total` : emptyMessage;
  }

  return createCard(null, table, await createPagingFooter({loadPage, render, describeEnd}, view));
}
