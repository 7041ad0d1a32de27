// A table that is filled from a paged list of the API.

import {requestJson} from './api.js';
import {
  createAlert,
  createButton,
  createCard,
  createElement,
  createRow,
  createTable,
} from './dom.js';

const PAGE_SIZE = 50;
const MAX_REQUESTS_PER_PAGE = 20;

export async function createPagedTable({segments, query = {}, field, columns, emptyMessage}) {
  const table = createTable(columns, []);
  const rows = table.tBodies[0];
  const footer = createElement('div.footer');
  let pageToken = '';

  // The API may answer with a short or empty page although more items follow.
  async function fillPage() {
    const rowLimit = rows.childElementCount + PAGE_SIZE;
    for (
      let count = 0;
      count < MAX_REQUESTS_PER_PAGE && pageToken !== null && rows.childElementCount < rowLimit;
      count++
    ) {
      const page = await requestJson(segments, {
        query: {...query, pageToken, pageSize: rowLimit - rows.childElementCount},
      });
      rows.append(...page[field].map((item) => createRow(columns, item)));
      pageToken = page.nextPageToken ?? null;
    }
  }

  async function loadPage() {
    footer.replaceChildren('Loading…');
    const alerts = await fillPage().then(
      () => [],
      (error) => [createAlert(error.message)],
    );
    const summary = rows.hasChildNodes() ? `${rows.childElementCount} in total` : emptyMessage;
    footer.replaceChildren(
      ...alerts,
      pageToken === null ? summary : createButton('Load more', loadPage),
    );
  }

  await loadPage();
  return createCard(null, table, footer);
}
