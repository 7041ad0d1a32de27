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
  joinWithCommas,
} from './dom.js';
import {formatCount, formatDuration, formatNumber, formatSize} from './format.js';
import {describeFaults, getHealth, getNodeState, isServing} from './health.js';
import {computeQuantile, computeRate, scrapeMetrics} from './metrics.js';

const REFRESH_INTERVAL_MS = 2000;
const SAMPLE_RETENTION_MS = 300_000;
/** A node that reaches no controller takes 6 s to answer. */
const STATUS_TIMEOUT_MS = 8000;
const MAX_NODE_LINKS = 5;
const MAX_DISK_ALERTS = 5;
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
  State: (node) => createBadge(getNodeState(node)),
  Disk: (node) => createBadge(node.disk),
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
      const status = requestJson(['v1', 'cluster'], {timeoutMs: STATUS_TIMEOUT_MS});
      const [cluster, metrics] = await Promise.all([
        status,
        scrapeMetrics().catch(async (error) => {
          // If both are denied, the denial of the status names the cause.
          if (error.code === 'permission_denied') {
            await status;
          }
          throw error;
        }),
      ]);
      if (previous) {
        addSample(cluster, previous.metrics, metrics);
      }
      previous = {cluster, metrics};
      summary.replaceChildren(createSummary(cluster, reload));
      body.replaceChildren(...createSections(cluster, metrics.values));
      body.classList.remove('stale');
    } catch (error) {
      if (error.code === 'permission_denied') {
        showDenial(error);
        return;
      }
      showFailure(error);
    } finally {
      clearTimeout(delayTimer);
    }
    setTimeout(refresh, REFRESH_INTERVAL_MS);
  }

  /** A token with a prefix cannot read the cluster, so its start page is the overview. */
  function showDenial(error) {
    if (location.hash === '' && !signal.aborted) {
      location.replace('#/workflows');
    }
    body.replaceChildren();
    summary.replaceChildren(
      createHeading('Cluster'),
      createAlert(error.message),
      createElement('a', {href: '#/workflows'}, 'Show the workflows of this token'),
    );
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
    cluster.nodes
      .filter(({diskDetail}) => diskDetail)
      .slice(0, MAX_DISK_ALERTS)
      .map(({diskDetail}) => createAlert(diskDetail)),
    cluster.awaitingRestore && createAlert('The cluster accepts nothing until its restore has ended.'),
    cluster.awaitingTimeCorrection &&
      createAlert(
        `The cluster accepts nothing, because its time is ${formatDuration(cluster.timeAheadMs)} ahead of the wall clocks.`,
      ),
    cluster.restored && createRestoredNotice(cluster.chosenVersions),
    cluster.backup?.behind &&
      createAlert(`Backups are behind. ${cluster.backup.failure ?? 'A full copy may be in progress.'}`),
    cluster.timeoutsHeld &&
      createAlert([
        'Timeouts are held: no wait for an event or a child times out. ',
        createElement('a', {href: '#/runs?overdue=true'}, 'Show overdue runs'),
      ]),
  );
}

function createRestoredNotice(chosenVersions) {
  const choices = Object.entries(chosenVersions).map(([changeId, version]) => [
    createName(changeId),
    ` = ${version}`,
  ]);
  const href = '#/runs?status=parked&failureType=VersionUnknown';
  return createElement(
    'p.alert.warning',
    {},
    'The cluster was restored. A restored run that cannot know its version of a change parks until you choose one with "mailrun versions set". Chosen: ',
    choices.length > 0 ? joinWithCommas(choices) : 'none',
    '. ',
    createElement('a', {href}, 'Show the runs with an open version'),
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
  const liveNodeCount = nodes.filter((node) => !['dead', 'silent'].includes(getNodeState(node))).length;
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
    cluster.regions.length > 0 && createRegionCard(cluster),
    createNodeCard(nodes),
  ].filter(Boolean);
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

function createRegionCard({regions, leaderRegions, nodes}) {
  const countLeaders = (name) =>
    nodes.filter(({region}) => region === name).reduce((sum, node) => sum + node.leaderCount, 0);
  const columns = {
    Region: ({name}) => [createName(name), leaderRegions.includes(name) && ' (leader region)'],
    Nodes: ({nodeCount}) => formatNumber(nodeCount),
    Leads: ({name}) => formatNumber(countLeaders(name)),
    'If it is lost': describeRegionLoss,
  };
  return createCard('Regions', createTable(columns, regions));
}

function describeRegionLoss({criticalGroupCount, lossKeepsNodeMajority}) {
  if (criticalGroupCount > 0) {
    const groups = formatCount(criticalGroupCount, 'group loses its', 'groups lose their');
    return createElement('span.failure', {}, `${groups} majority`);
  }
  return lossKeepsNodeMajority
    ? 'The cluster survives'
    : 'The cluster survives, unless all other nodes then restart together';
}

function createNodeCard(nodes) {
  const isActive = (node) => getNodeState(node) === 'active';
  const shown = nodes
    .toSorted((first, second) => isActive(first) - isActive(second))
    .slice(0, MAX_NODE_ROWS);
  const remark =
    shown.length < nodes.length && `${shown.length} of ${nodes.length}, inactive ones first`;
  return createCard(
    ['Nodes', createElement('small', {}, remark)],
    createTable(NODE_COLUMNS, shown),
  );
}
