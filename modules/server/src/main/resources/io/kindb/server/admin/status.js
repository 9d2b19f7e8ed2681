import { drawChart } from './chart.js';
import { createElement, createTable, createText } from './elements.js';
import { drawGraph } from './graph.js';
import { CASCADE_DEADLINE_MILLIS, describeHealth, formatCount } from './health.js';

const REFRESH_INTERVAL_MILLIS = 2000;
const MAX_CASCADE_COUNT = 10;
const MAX_SCHEMA_CHANGE_COUNT = 6;
const RESPONSE_TIMEOUT_MILLIS = 5000;

/** The nodes' colors run from green to violet, so that none looks like a warning. */
const FIRST_HUE_DEGREES = 140;
const HUE_RANGE_DEGREES = 170;
const GOLDEN_RATIO = 1.618;

let graphVersion = 0;
let lastUpdateTime = null;

function createSquare(leaderNodeId, attributes) {
  const square = createElement('span', attributes);
  if (leaderNodeId !== 0) {
    square.style.background = `oklch(0.78 0.1 ${FIRST_HUE_DEGREES + (leaderNodeId * GOLDEN_RATIO % 1) * HUE_RANGE_DEGREES})`;
  }
  return square;
}

function drawNodes({ nodes }) {
  const newestVersion = Math.max(...nodes.map((node) => node.catalogVersion));
  return createTable(
    ['Node id', 'Address', 'Zone', 'State', 'Catalog', 'Replicas', 'Leaders'],
    nodes.map((node) => [
      createElement('span', {}, [createSquare(node.nodeId, { class: 'partition' }), ` ${node.nodeId}`]),
      `${node.address.host}:${node.address.port}`,
      node.zone,
      node.problems.length > 0
        ? createText('warning', node.problems.join(', '))
        : createText({ live: '', unreachable: 'error' }[node.state] ?? 'warning', node.state),
      // A node that did not answer has version 0.
      ...(node.catalogVersion === 0 ? ['–', '–', '–'] : [
        createText(node.catalogVersion < newestVersion ? 'warning' : '', node.catalogVersion),
        node.replicaCount,
        node.leaderCount,
      ]),
    ]),
  );
}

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
      createElement('code', { title: change.statement }, [change.statement]),
      createText({ succeeded: 'note', failed: 'error' }[change.state] ?? 'running', change.state),
      isFinished(change) ? '' : createElement('progress', { value: change.progress }),
      change.error ?? change.waitingFor ?? '',
    ]);
  return createTable(['Statement', 'State', 'Progress', 'Error or cause of delay'], rows);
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
  updateSection('latency', drawChart(status.samples, 'p99Millis', 'ms'));
  updateSection('nodes', drawNodes(status));
  updateSection('cascades', drawCascades(status));
  updateSection('schema-changes', drawSchemaChanges(status));
  updateSection('placement', formatPlacement(status));
  updateSection('partitions', drawPartitions(status));
  document.querySelector('main').className = '';
}

function reportStaleData(error) {
  const cause = error.name === 'TimeoutError' ? 'this node does not answer' : error.message;
  const age = lastUpdateTime === null ? 'No data' : `Stale data from ${lastUpdateTime.toLocaleTimeString()}`;
  updateBanner({ level: 'error', text: `${age}: ${cause}. Try the page of another node.` });
  document.querySelector('main').className = 'stale';
}

async function refreshPage() {
  try {
    const status = await fetchDocument('status.json');
    drawStatus(status);
    lastUpdateTime = new Date();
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
