// Calls the HTTP API of the node that served the page. The token stays in this browser tab.

const TOKEN_KEY = 'mailrun.token';
const REQUEST_TIMEOUT_MS = 30_000;
const DOUBTFUL_CODES = ['outcome_unknown', 'internal_error'];

/** A request without a successful answer. `status` is 0 if the node did not answer. */
export class RequestError extends Error {
  constructor(message, status, code) {
    super(message);
    this.status = status;
    this.code = code;
    this.isRetryable = isRetryableStatus(status);
    this.isRefusal = isRefusalCode(code);
  }
}

/** Returns whether `code` proves that its own request has changed nothing. */
export function isRefusalCode(code) {
  return typeof code === 'string' && !DOUBTFUL_CODES.includes(code);
}

/** Returns the text for a refusal that follows an attempt in doubt, which it does not settle. */
export function describeDoubt(refusalText) {
  return `An earlier attempt may have taken effect. Last answer: ${refusalText}`;
}

export function isRetryableStatus(status) {
  return status === 0 || status === 429 || status >= 502;
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function clearToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/**
 * Returns the successful response for the path of `segments`, or throws an error with the node's
 * explanation. A 401 also raises the window event "unauthenticated".
 */
export async function sendRequest(
  segments,
  {method = 'GET', query = {}, headers = {}, body, signal, timeoutMs = REQUEST_TIMEOUT_MS} = {},
) {
  const parameters = Object.entries(query)
    .flatMap(([name, values]) => [values].flat().map((value) => [name, value]))
    .filter(([, value]) => value != null && value !== '')
    .map(([name, value]) => `${name}=${encodeURIComponent(value)}`);
  const url =
    segments.map(encodeSegment).join('/') + (parameters.length ? `?${parameters.join('&')}` : '');
  const authorization = hasToken() && {
    Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
  };
  const request = new Request(url, {
    method,
    body,
    headers: {...headers, ...authorization},
    cache: 'no-store',
    signal: AbortSignal.any([AbortSignal.timeout(timeoutMs), signal].filter(Boolean)),
  });
  const response = await fetch(request).catch(() => throwNoAnswer(method));
  if (response.ok) {
    return response;
  }
  if (response.status === 401) {
    dispatchEvent(new Event('unauthenticated'));
  }
  const problem = await response
    .json()
    .catch(() => ({detail: 'Unexpected answer', code: response.status}));
  throw new RequestError(`${problem.detail} (${problem.code})`, response.status, problem.code);
}

export async function requestJson(segments, options) {
  const response = await sendRequest(segments, options);
  const text = await response.text().catch(() => throwNoAnswer(options?.method));
  return JSON.parse(text, keepDigits);
}

function throwNoAnswer(method = 'GET') {
  const doubt = method === 'GET' ? '' : ' The request may or may not have taken effect.';
  throw new RequestError(`The node did not answer.${doubt}`, 0);
}

export function postJson(segments, fields = {}, moreHeaders = {}) {
  return sendJson('POST', segments, fields, moreHeaders);
}

export function sendJson(method, segments, fields, moreHeaders = {}) {
  const headers = {'Content-Type': 'application/json', ...moreHeaders};
  return requestJson(segments, {method, headers, body: JSON.stringify(fields)});
}

/** Returns the byte string that makes fetch send `text` as UTF-8 in a header. */
export function encodeHeaderValue(text) {
  return String.fromCharCode(...new TextEncoder().encode(text));
}

/** Keeps the source of a number that a double would change, such as a 64-bit ID in a payload. */
function keepDigits(key, value, context) {
  return typeof value === 'number' && String(value) !== context.source
    ? JSON.rawJSON(context.source)
    : value;
}

function encodeSegment(segment) {
  // Browsers resolve these as path steps even when they are percent-encoded.
  if (segment === '.' || segment === '..') {
    throw new Error(`A browser cannot address the name "${segment}". Use the command line.`);
  }
  return encodeURIComponent(segment);
}
