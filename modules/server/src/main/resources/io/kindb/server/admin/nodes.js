import { createElement, createTable, createText, formatValue } from './elements.js';
import { hasSlowLoop } from './health.js';

const ADMIN_PORT_OFFSET = 2000;

/** The nodes' colors run from yellow-green to magenta, so that none looks like a warning. */
const FIRST_HUE_DEGREES = 110;
const HUE_RANGE_DEGREES = 230;
const GOLDEN_RATIO = 1.618;
const LIGHTNESS_VALUES = [0.78, 0.58, 0.9, 0.68];
const NODES_PER_LIGHTNESS = 3;

export function createSquare(nodeId, attributes) {
  const square = createElement('span', attributes);
  if (nodeId !== 0) {
    const lightness = LIGHTNESS_VALUES[Math.floor((nodeId - 1) / NODES_PER_LIGHTNESS) % LIGHTNESS_VALUES.length];
    square.style.background = `oklch(${lightness} 0.12 ${FIRST_HUE_DEGREES + (nodeId * GOLDEN_RATIO % 1) * HUE_RANGE_DEGREES})`;
  }
  return square;
}

export function createNodeLink({ address: { host, port } }) {
  const hostName = host.includes(':') ? `[${host}]` : host;
  return createElement('a', { href: `${location.protocol}//${hostName}:${port + ADMIN_PORT_OFFSET}/` }, [`${hostName}:${port}`]);
}

function drawState(node) {
  return node.problems.length > 0
    ? createText('warning wrapped', node.problems.join(', '))
    : createText({ live: '', unreachable: 'error' }[node.state] ?? 'warning', node.state);
}

/** Draws the nodes with a problem first. */
export function drawNodes({ nodes, load }) {
  const newestVersion = Math.max(...nodes.map((node) => node.catalogVersion));
  const hasProblem = (node) => node.state !== 'live' || node.problems.length > 0 || hasSlowLoop(node);
  const formatGigabytes = (byteCount) => `${(byteCount / 1e9).toFixed(1)} GB`;
  const rows = nodes.toSorted((left, right) => hasProblem(right) - hasProblem(left)).map((node) => {
    const sample = load?.lastSamples[node.nodeId];
    return [
      createElement('span', {}, [createSquare(node.nodeId, { class: 'partition' }), ` ${node.nodeId}`]),
      drawState(node),
      ...(sample ? [formatValue(sample.statementsPerSecond), `${formatValue(sample.p99Millis)} ms`] : ['–', '–']),
      ...(node.resources === null ? ['–', '–', '–'] : [
        createText(hasSlowLoop(node) ? 'warning' : '', `${(node.resources.loopDelayMicros / 1000).toFixed(1)} ms`),
        formatGigabytes(node.resources.dataBytes),
        formatGigabytes(node.resources.freeBytes),
      ]),
      // A node that did not answer has version 0.
      ...(node.catalogVersion === 0 ? ['–', '–', '–'] : [
        node.leaderCount,
        node.replicaCount,
        createText(node.catalogVersion < newestVersion ? 'warning' : '', node.catalogVersion),
      ]),
      node.zone,
      createNodeLink(node),
    ];
  });
  return createTable(
    ['Node', 'State', 'Statements/s', 'p99', 'Loop delay', 'Data', 'Free', 'Leaders', 'Replicas', 'Catalog', 'Zone', 'Address'], rows);
}
