// The cluster view: health, charts, partitions and nodes, refreshed while it is shown.

import {createHoldButton} from './actions.js';
import {requestJson} from './api.js';
import {createChart} from './chart.js';
import {
  createAlert,
  createBadge,
  createCard,
  createElement,
  createHeading,
  createName,
  createSvgElement,
  createTable,
  getTone,
} from './dom.js';
import {formatDuration, formatNumber, formatSize} from './format.js';
import {describeFaults, getHealth, isServing} from './health.js';
import {computeQuantile, computeRate, scrapeMetrics} from './metrics.js';

const REFRESH_INTERVAL_MS = 2000;
const SAMPLE_RETENTION_MS = 300_000;
/** A node that reaches no controller takes 6 s to answer. */
const STATUS_TIMEOUT_MS = 8000;
const MAX_NODE_LINKS = 5;
const MAX_NODE_ROWS = 100;
const SLOT_COUNT = 16_384;

const CHARTS = [
  {title: 'Commands per second', scope: 'cluster', series: {all: 'load'}, format: formatNumber},
  {
    title: 'Sends per second',
    scope: 'this node',
    series: {accepted: 'accepted', duplicate: 'duplicate', refused: 'refused'},
    format: formatNumber,
  },
  {
    title: 'Send latency',
    scope: 'this node',
    series: {p50: 'ackP50', p99: 'ackP99'},
    format: formatDuration,
  },
  {
    title: 'Timer lateness',
    scope: 'this node',
    series: {p50: 'timerP50', p99: 'timerP99'},
    format: formatDuration,
  },
];

const NODE_COLUMNS = {
  Node: (node) => createName(node.name),
  State: (node) => createBadge(node.state),
  Region: (node) => createName(node.region),
  Zone: (node) => createName(node.zone),
  Host: (node) => createName(node.host),
  Address: (node) => createName(node.httpAddress),
  Replicas: (node) => formatNumber(node.replicaCount),
  Leads: (node) => formatNumber(node.leaderCount),
  Fitness: (node) => (node.capacityPercent < 100 ? `${node.fitness}, ${node.capacityPercent}% capacity` : node.fitness),
  'Commands/s led': (node) => formatNumber(node.leaderLoad),
  Size: (node) => formatSize(node.sizeBytes),
};

let samples = [];

export async function createClusterView({signal, reload}) {
  const summary = createElement('div');
  const body = createElement('div.stack');
  let previous;

  async function refresh() {
    if (signal.aborted) {
      return;
    }
    const delayTimer = setTimeout(() => {
      if (previous?.cluster.controllerAvailable) {
        showFailure(new Error('The node has not answered yet.'));
      }
    }, REFRESH_INTERVAL_MS);
    try {
      const [cluster, metrics] = await Promise.all([
        requestJson(['v1', 'cluster'], {timeoutMs: STATUS_TIMEOUT_MS}),
        scrapeMetrics(),
      ]);
      if (previous) {
        addSample(cluster, previous.metrics, metrics);
      }
      previous = {cluster, metrics};
      summary.replaceChildren(createSummary(cluster, reload));
      body.replaceChildren(...createSections(cluster, metrics.values));
      body.classList.remove('stale');
    } catch (error) {
      showFailure(error);
    }
    clearTimeout(delayTimer);
    setTimeout(refresh, REFRESH_INTERVAL_MS);
  }

  function showFailure(error) {
    summary.replaceChildren(
      previous ? createStaleSummary(previous, error) : createAlert(error.message),
    );
    body.classList.add('stale');
  }

  await refresh();
  return [summary, body];
}

function createSummary(cluster, reload) {
  const faults = describeFaults(cluster);
  return createElement(
    'div',
    {},
    createHeading(
      ['Cluster', createBadge(getHealth(cluster))],
      createElement('span.muted', {}, createName(cluster.clusterId)),
      createHoldButton(['v1', 'cluster'], 'the cluster', cluster.timeoutsHeld, reload),
    ),
    faults && createAlert(faults),
    cluster.backup?.behind &&
      createAlert(`Backups are behind. ${cluster.backup.failure ?? 'A full copy may be in progress.'}`),
    cluster.timeoutsHeld &&
      createAlert([
        'Timeouts are held: no wait for an event or a child times out. ',
        createElement('a', {href: '#/runs?status=overdue'}, 'Show overdue runs'),
      ]),
  );
}

function createStaleSummary({cluster, metrics}, error) {
  const age = formatDuration(performance.now() - metrics.time);
  const links = cluster.nodes
    .filter(({httpAddress}) => httpAddress !== location.host)
    .toSorted((first, second) => (first.state === 'dead') - (second.state === 'dead'))
    .slice(0, MAX_NODE_LINKS)
    .flatMap(({name, httpAddress}, index) => [
      index === 0 ? ' Try another node: ' : ', ',
      createElement('a', {href: `//${httpAddress}/`}, createName(name)),
    ]);
  return createElement(
    'div',
    {},
    createHeading(['Cluster', createBadge('unknown')]),
    createAlert([`${error.message} The figures below are ${age} old.`, ...links]),
  );
}

function addSample(cluster, previous, current) {
  samples = samples.filter((sample) => current.time - sample.time < SAMPLE_RETENTION_MS);
  samples.push({
    time: current.time,
    load: cluster.partitions.reduce((sum, partition) => sum + partition.load, 0),
    accepted: computeRate(previous, current, /^mailrun_sends_total\{outcome="accepted"/),
    duplicate: computeRate(previous, current, /^mailrun_sends_total\{outcome="duplicate"/),
    refused: computeRate(
      previous,
      current,
      /^mailrun_sends_total\{outcome="(?!accepted|duplicate)/,
    ),
    ackP50: computeQuantile(previous, current, 'mailrun_send_ack', 0.5),
    ackP99: computeQuantile(previous, current, 'mailrun_send_ack', 0.99),
    timerP50: computeQuantile(previous, current, 'mailrun_timer_lateness', 0.5),
    timerP99: computeQuantile(previous, current, 'mailrun_timer_lateness', 0.99),
  });
}

function createSections(cluster, gauges) {
  const {nodes, partitions} = cluster;
  const liveNodes = nodes.filter((node) => node.state !== 'dead');
  // A node counts as dead only some seconds after its replicas have fallen behind.
  const inSyncNodeIds = new Set(partitions.flatMap((partition) => partition.inSyncNodeIds));
  const hasSilentNode =
    cluster.controllerAvailable &&
    liveNodes.some((node) => node.replicaCount > 0 && !inSyncNodeIds.has(node.id));
  const liveNodeCount = hasSilentNode ? '?' : liveNodes.length;
  const isHealthKnown =
    cluster.controllerAvailable && partitions.every(({health}) => health !== 'unknown');
  const servingCount = isHealthKnown ? partitions.filter(isServing).length : '?';
  const createGauge = (label, name) =>
    createTile(label, formatNumber(gauges.get(name) ?? 0), 'this node');
  return [
    createElement(
      'div.tiles',
      {},
      createTile('Live nodes', `${liveNodeCount} / ${nodes.length}`, 'cluster'),
      createTile('Serving partitions', `${servingCount} / ${partitions.length}`, 'cluster'),
      createGauge('Workers', 'mailrun_workers'),
      createGauge('Backlog', 'mailrun_backlog'),
      createGauge('Parked runs', 'mailrun_parked_runs'),
      createGauge('Dead letters', 'mailrun_dead_letters'),
    ),
    createElement(
      'div.charts',
      {},
      CHARTS.map((chart) => createChart(chart, samples)),
    ),
    createCard(
      ['Partitions', createElement('small', {}, `replication factor ${cluster.replicationFactor}`)],
      createSlotMap(partitions),
    ),
    createNodeCard(nodes),
  ];
}

function createTile(label, value, scope) {
  return createElement(
    'div.card.tile',
    {},
    createElement('span', {}, label),
    createElement('b', {}, value),
    createElement('small', {}, scope),
  );
}

function createSlotMap(partitions) {
  const bars = partitions.map(({id, firstSlot, endSlot, health, leaderNodeId, replicaNodeIds}) =>
    createSvgElement(
      'rect',
      {class: getTone(health), x: firstSlot, width: (endSlot - firstSlot) * 0.97, height: 1},
      createSvgElement(
        'title',
        {},
        `Partition ${id}: ${health}, slots ${firstSlot}–${endSlot - 1}, leader ${leaderNodeId || 'unknown'}, replicas ${replicaNodeIds.join(', ')}`,
      ),
    ),
  );
  return createSvgElement(
    'svg',
    {class: 'slots', viewBox: `0 0 ${SLOT_COUNT} 1`, preserveAspectRatio: 'none'},
    bars,
  );
}

function createNodeCard(nodes) {
  const shown = nodes
    .toSorted((first, second) => (first.state === 'active') - (second.state === 'active'))
    .slice(0, MAX_NODE_ROWS);
  const remark =
    shown.length < nodes.length && `${shown.length} of ${nodes.length}, inactive ones first`;
  return createCard(
    ['Nodes', createElement('small', {}, remark)],
    createTable(NODE_COLUMNS, shown),
  );
}
