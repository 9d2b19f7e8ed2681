import { createElement, createTable, createText } from './elements.js';
import { drawGraph } from './graph.js';

const REFRESH_INTERVAL_MILLIS = 2000;
const MAX_CASCADE_COUNT = 10;
const CASCADE_DEADLINE_MILLIS = 60_000;
const GOLDEN_ANGLE_DEGREES = 137.5;

function createSquare(leaderNodeId, attributes) {
  const square = createElement('span', attributes);
  if (leaderNodeId !== 0) {
    square.style.background = `oklch(0.78 0.1 ${110 + leaderNodeId * GOLDEN_ANGLE_DEGREES})`;
  }
  return square;
}

function drawNodes({ nodes }) {
  const newestVersion = Math.max(...nodes.map((node) => node.catalogVersion));
  return createTable(
    ['Node', 'Address', 'Zone', 'State', 'Catalog', 'Replicas', 'Leaders'],
    nodes.map((node) => [
      createElement('span', {}, [createSquare(node.nodeId, { class: 'partition' }), ` ${node.nodeId}`]),
      `${node.address.host}:${node.address.port}`,
      node.zone,
      createText({ live: '', unreachable: 'error' }[node.state] ?? 'warning', node.state),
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

function formatSummary({ nodeId, catalogVersion, partitions, underReplicatedIds }) {
  const countPartitions = (state) => partitions.filter((partition) => partition.state === state).length;
  return `Seen from node ${nodeId} at catalog version ${catalogVersion}. ${partitions.length} partitions: `
    + `${countPartitions('moving')} moving, ${underReplicatedIds.length} under-replicated, `
    + `${countPartitions('unavailable')} without a leader.`;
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

async function refreshPage() {
  try {
    // A relative URL would inherit credentials from the address bar, which fetch refuses.
    const response = await fetch(new URL('status.json', location.origin + location.pathname));
    if (!response.ok) {
      throw new Error(await response.text() || `HTTP status ${response.status}`);
    }
    const status = await response.json();
    updateSection('summary', formatSummary(status));
    updateSection('nodes', drawNodes(status));
    updateSection('cascades', drawCascades(status));
    updateSection('partitions', drawPartitions(status));
    updateSection('graph', drawGraph(status));
    document.querySelector('main').className = '';
  } catch (error) {
    updateSection('summary', createText('error', `No current status: ${error.message}`));
    document.querySelector('main').className = 'stale';
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

refreshPage();
