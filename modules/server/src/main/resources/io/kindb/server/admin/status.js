import { drawQueries, drawWaits } from './activity.js';
import { drawChart } from './chart.js';
import { createCode, createElement, createTable, createText, formatValue } from './elements.js';
import { drawGraph } from './graph.js';
import { CASCADE_DEADLINE_MILLIS, describeHealth, formatCount } from './health.js';
import { createNodeLink, createSquare, drawNodes } from './nodes.js';

const REFRESH_INTERVAL_MILLIS = 2000;
const MAX_CASCADE_COUNT = 10;
const MAX_SCHEMA_CHANGE_COUNT = 6;
const MAX_HOT_PARTITION_COUNT = 5;
const MIN_HOT_SHARE = 0.1;
const MAX_LINK_COUNT = 3;
const RESPONSE_TIMEOUT_MILLIS = 5000;

let graphVersion = 0;
let lastUpdateTime = null;
let otherNodes = [];

function drawCascades({ cascades }) {
  if (cascades === null) {
    return createText('warning', 'Unknown: a partition did not answer.');
  }
  if (cascades.length === 0) {
    return createText('note', 'None.');
  }
  const rows = cascades.slice(0, MAX_CASCADE_COUNT).map((cascade) => [
    cascade.table,
    cascade.key,
    cascade.catalogVersion,
    createText(cascade.ageMillis > CASCADE_DEADLINE_MILLIS ? 'error' : '', `${(cascade.ageMillis / 1000).toFixed(1)} s`),
    cascade.rowCount.toLocaleString(),
  ]);
  if (cascades.length > rows.length) {
    rows.push([createText('note', `and ${cascades.length - rows.length} newer ones`)]);
  }
  return createTable(['Table', 'Deleted key', 'Catalog', 'Age', 'Rows done'], rows);
}

function drawPartitions({ partitions, underReplicatedIds }) {
  const underReplicated = new Set(underReplicatedIds);
  const squares = document.createDocumentFragment();
  for (const { partitionId, leaderNodeId, replicaNodeIds, state, catalogVersion } of partitions) {
    squares.append(createSquare(leaderNodeId, {
      class: `partition ${state} ${underReplicated.has(partitionId) ? 'under-replicated' : ''}`,
      title: `Partition ${partitionId}: ${state}\nLeader: ${leaderNodeId || 'none'}\n`
        + `Replicas: ${replicaNodeIds.join(', ')}\nCatalog version: ${catalogVersion || 'unknown'}`,
    }));
  }
  return squares;
}

function drawHottestPartitions({ partitions }) {
  const getRate = (partition) => partition.load?.operationsPerSecond ?? 0;
  const totalRate = partitions.reduce((sum, partition) => sum + getRate(partition), 0);
  const rows = partitions.filter((partition) => getRate(partition) > 0)
    .toSorted((left, right) => getRate(right) - getRate(left))
    .slice(0, MAX_HOT_PARTITION_COUNT)
    .map((partition) => [
      partition.partitionId,
      partition.leaderNodeId,
      formatValue(getRate(partition)),
      // A hot row is the usual cause of such a share.
      createText(
        getRate(partition) / totalRate > Math.max(MIN_HOT_SHARE, 4 / partitions.length) ? 'warning' : '',
        `${Math.round((100 * getRate(partition)) / totalRate)}%`,
      ),
    ]);
  return rows.length === 0
    ? createText('note', 'None has served a request recently.')
    : createTable(['Partition', 'Leader', 'Requests a second', 'Share of all'], rows);
}

function drawSchemaChanges({ schemaChanges }) {
  if (schemaChanges === null) {
    return createText('warning', 'Unknown: the metadata group did not answer.');
  }
  if (schemaChanges.length === 0) {
    return createText('note', 'None.');
  }
  const isFinished = (change) => ['succeeded', 'failed'].includes(change.state);
  const rows = schemaChanges.toReversed()
    .toSorted((left, right) => isFinished(left) - isFinished(right))
    .slice(0, MAX_SCHEMA_CHANGE_COUNT)
    .map((change) => [
      createCode(change.statement),
      createText({ succeeded: 'note', failed: 'error' }[change.state] ?? 'running', change.state),
      isFinished(change) ? '' : createElement('progress', { value: change.progress }),
      createText('wrapped', change.error ?? change.waitingFor ?? ''),
    ]);
  return createTable(['Statement', 'State', 'Progress', 'Error or cause of delay'], rows);
}

function drawBackup({ backup }) {
  if (backup === null) {
    return createText('warning', 'Unknown: the metadata group did not answer.');
  }
  if (backup.url === null) {
    return createText('note', 'None. Start one with kindb backup start.');
  }
  const rows = backup.ranges.toReversed().map((range) => [range.earliestTime, range.latestTime]);
  return createElement('div', {}, [
    createElement('p', {}, [`The backup to ${backup.url} is ${backup.running ? 'running' : 'stopped'}.`]),
    createElement('p', { class: 'warning' }, [backup.problem ?? '']),
    rows.length > 0 ? createTable(['Restorable from', 'To'], rows) : createText('warning', 'Not restorable: its first base is incomplete.'),
  ]);
}

function formatPlacement({ partitions, pendingMoveCount }) {
  const movingCount = partitions.filter((partition) => partition.state === 'moving').length;
  return `${formatCount(partitions.length, 'partition')}, ${movingCount} moving now, `
    + `${pendingMoveCount === null ? 'an unknown number of moves' : formatCount(pendingMoveCount, 'move')} pending.`;
}

/** Keeps unchanged content, and with it the reader's selection and tooltip. */
function updateSection(id, content) {
  const section = document.getElementById(id);
  const updated = section.cloneNode();
  updated.append(content);
  if (!updated.isEqualNode(section)) {
    section.replaceChildren(...updated.childNodes);
  }
}

function updateBanner({ level, text }) {
  updateSection('health', text);
  document.getElementById('health').className = level;
}

async function fetchDocument(name) {
  // A relative URL would inherit credentials from the address bar, which fetch refuses.
  const response = await fetch(
    new URL(name, location.origin + location.pathname),
    { signal: AbortSignal.timeout(RESPONSE_TIMEOUT_MILLIS) },
  );
  if (!response.ok) {
    throw new Error((await response.text()).trim() || `HTTP status ${response.status}`);
  }
  return response.json();
}

function drawStatus(status) {
  updateBanner(describeHealth(status));
  updateSection('summary', `Seen from node ${status.nodeId} at catalog version ${status.catalogVersion}`);
  updateSection('rate', drawChart(status.samples, 'statementsPerSecond', 'a second'));
  updateSection('latency', drawChart(status.samples, 'p99Millis', 'ms', { isLogarithmic: true }));
  updateSection('errors', drawChart(status.samples, 'errorsPerSecond', 'a second'));
  updateSection('waits', drawWaits(status));
  updateSection('queries', drawQueries(status));
  updateSection('nodes', drawNodes(status));
  updateSection('hottest-partitions', drawHottestPartitions(status));
  updateSection('cascades', drawCascades(status));
  updateSection('schema-changes', drawSchemaChanges(status));
  updateSection('backup', drawBackup(status));
  updateSection('placement', formatPlacement(status));
  updateSection('partitions', drawPartitions(status));
  document.querySelector('main').className = '';
}

function reportStaleData(error) {
  const cause = error.name === 'TimeoutError' ? 'this node does not answer' : error.message;
  const age = lastUpdateTime === null ? 'No data' : `Stale data from ${lastUpdateTime.toLocaleTimeString()}`;
  const links = otherNodes.slice(0, MAX_LINK_COUNT).flatMap((node) => [' ', createNodeLink(node)]);
  updateBanner({
    level: 'error',
    text: createElement('span', {}, [`${age}: ${cause}. Try the page of another node${links.length > 0 ? ':' : '.'}`, ...links]),
  });
  document.querySelector('main').className = 'stale';
}

async function refreshPage() {
  try {
    const status = await fetchDocument('status.json');
    drawStatus(status);
    lastUpdateTime = new Date();
    otherNodes = status.nodes.filter((node) => node.nodeId !== status.nodeId && node.state === 'live');
    if (graphVersion < status.catalogVersion) {
      const graph = await fetchDocument('graph.json');
      updateSection('graph', drawGraph(graph));
      graphVersion = graph.catalogVersion;
    }
  } catch (error) {
    reportStaleData(error);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

refreshPage();
