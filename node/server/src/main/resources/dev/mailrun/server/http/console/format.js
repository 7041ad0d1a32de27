// Formats quantities. Times are shown in UTC, as the command line shows them.

const NUMBER_FORMAT = new Intl.NumberFormat('en', {maximumFractionDigits: 1});
const DURATION_UNITS = [
  [86_400_000, 'd'],
  [3_600_000, 'h'],
  [60_000, 'min'],
  [1000, 's'],
];
const SIZE_UNITS = [
  [2 ** 40, 'TiB'],
  [2 ** 30, 'GiB'],
  [2 ** 20, 'MiB'],
  [2 ** 10, 'KiB'],
];

export function formatNumber(value) {
  return NUMBER_FORMAT.format(value);
}

export function formatCount(count, singular, plural) {
  return `${formatNumber(count)} ${count === 1 ? singular : plural}`;
}

export function formatTime(epochMs) {
  if (epochMs == null) {
    return '';
  }
  // A deadline may lie beyond the range of Date.
  const text = typeof epochMs === 'number' ? new Date(epochMs).toJSON() : null;
  return text?.replace('T', ' ').replace('Z', '') ?? 'far future';
}

export function formatDuration(milliseconds) {
  return formatQuantity(milliseconds, DURATION_UNITS, 'ms');
}

export function formatSize(byteCount) {
  return formatQuantity(byteCount, SIZE_UNITS, 'B');
}

function formatQuantity(value, units, baseUnit) {
  const [factor, unit] = units.find(([size]) => value >= size) ?? [1, baseUnit];
  return `${formatNumber(value / factor)} ${unit}`;
}
