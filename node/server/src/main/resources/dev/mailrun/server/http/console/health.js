// Summarizes the status of the cluster in one word and in one sentence.

const MAX_NAMED_NODES = 5;

/** Nodes report to the controller every second. */
const SILENCE_MS = 3000;

/** The age of a node that has not reported to the present controller, which may be new. */
const NO_REPORT_AGE_MS = 2 ** 31 - 1;

/** When this page first saw each such node. */
const noReportTimesByNodeId = new Map();

/** The controller declares a node dead only after its timeout, or twice that after an election. */
export function getNodeState({id, state, reportAgeMs}) {
  let silenceMs = reportAgeMs;
  if (reportAgeMs === NO_REPORT_AGE_MS) {
    noReportTimesByNodeId.set(id, noReportTimesByNodeId.get(id) ?? performance.now());
    silenceMs = performance.now() - noReportTimesByNodeId.get(id);
  } else {
    noReportTimesByNodeId.delete(id);
  }
  return state !== 'dead' && silenceMs > SILENCE_MS ? 'silent' : state;
}

export function isServing({health}) {
  return health === 'healthy' || health === 'degraded';
}

export function getHealth(cluster) {
  if (cluster.partitions.some(({health}) => health === 'unavailable')) {
    return 'unavailable';
  }
  if (describeFaults(cluster)) {
    return 'degraded';
  }
  return cluster.settled ? 'healthy' : 'rebalancing';
}

/** Returns the empty string if no node or partition has a fault. */
export function describeFaults({nodes, partitions, controllerAvailable}) {
  return [
    describeNodes(nodes, 'dead', controllerAvailable ? 'down' : 'unreachable from this node'),
    describeNodes(nodes, 'silent', 'not reporting'),
    describePartitions(partitions),
    !controllerAvailable && 'no controller answers',
  ]
    .filter(Boolean)
    .join('; ');
}

function describeNodes(nodes, state, condition) {
  const names = nodes.filter((node) => getNodeState(node) === state).map(({name}) => name);
  const subject = names.length > MAX_NAMED_NODES ? `${names.length} nodes` : names.join(', ');
  return names.length > 0 && `${subject} ${names.length === 1 ? 'is' : 'are'} ${condition}`;
}

function describePartitions(partitions) {
  const {unavailable, unknown, degraded} = Object.groupBy(partitions, ({health}) => health);
  const formatShare = (group) => `${group.length} of ${partitions.length} partitions`;
  if (unavailable) {
    return `${formatShare(unavailable)} have no majority and refuse requests`;
  }
  if (unknown) {
    return `${formatShare(unknown)} have no known leader`;
  }
  if (!degraded) {
    return '';
  }
  const countCopies = (partition) => partition.inSyncNodeIds.length;
  const [worst] = degraded.toSorted((first, second) => countCopies(first) - countCopies(second));
  const copies = `${countCopies(worst)} of ${worst.replicaNodeIds.length} copies`;
  return degraded.length === partitions.length
    ? `all partitions serve with ${copies}`
    : `all partitions serve, ${degraded.length} of them with as few as ${copies}`;
}
