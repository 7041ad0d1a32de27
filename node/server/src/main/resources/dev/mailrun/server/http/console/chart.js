// Draws line charts of recent samples.

import {createCard, createElement, createSvgElement} from './dom.js';
import {formatDuration} from './format.js';

const PLOT = {left: 52, right: 592, top: 8, bottom: 124};
const MIN_SPAN_MS = 30_000;
const MAX_GAP_MS = 15_000;

/**
 * `series` maps each label to the key of its value in a sample. A null value, or a long pause
 * between samples, interrupts the line.
 */
export function createChart({title, scope, series, format}, samples) {
  const keys = Object.values(series);
  const endTime = samples.at(-1)?.time ?? 0;
  const span = Math.max(MIN_SPAN_MS, endTime - (samples[0]?.time ?? 0));
  const maximum = roundUp(
    Math.max(1, ...samples.flatMap((sample) => keys.map((key) => sample[key] ?? 0))),
  );
  const toX = (time) => PLOT.right - ((endTime - time) / span) * (PLOT.right - PLOT.left);
  const toY = (value) => PLOT.bottom - (value / maximum) * (PLOT.bottom - PLOT.top);
  const legend = Object.entries(series).map(([label, key], index) => {
    const value = samples.at(-1)?.[key];
    return createElement(
      `span.series${index}`,
      {},
      label,
      createElement('b', {}, value == null ? '–' : format(value)),
    );
  });
  const svg = createSvgElement(
    'svg',
    {class: 'chart', viewBox: '0 0 600 144', role: 'img', 'aria-label': title},
    [0, maximum / 2, maximum].flatMap((value) => createGridLine(toY(value), format(value))),
    createSvgElement(
      'text',
      {x: PLOT.left, y: 141},
      `${formatDuration(Math.round(span / 1000) * 1000)} ago`,
    ),
    createSvgElement('text', {x: PLOT.right, y: 141, 'text-anchor': 'end'}, 'now'),
    keys.map((key, index) =>
      createSvgElement('path', {class: `series${index}`, d: tracePath(samples, key, toX, toY)}),
    ),
  );
  return createCard(
    [title, createElement('small', {}, scope)],
    createElement('div.legend', {}, legend),
    svg,
  );
}

function createGridLine(y, label) {
  return [
    createSvgElement('line', {x1: PLOT.left, x2: PLOT.right, y1: y, y2: y}),
    createSvgElement('text', {x: PLOT.left - 8, y: y + 4, 'text-anchor': 'end'}, label),
  ];
}

function tracePath(samples, key, toX, toY) {
  return samples
    .map((sample, index) => {
      if (sample[key] == null) {
        return '';
      }
      const previous = samples[index - 1];
      const point = `${toX(sample.time).toFixed(1)} ${toY(sample[key]).toFixed(1)}`;
      // The segment of length zero makes an isolated sample visible as a dot.
      return previous?.[key] != null && sample.time - previous.time < MAX_GAP_MS
        ? `L${point}`
        : `M${point}h0`;
    })
    .join('');
}

function roundUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 4, 6, 10].find((step) => step * magnitude >= value);
}
