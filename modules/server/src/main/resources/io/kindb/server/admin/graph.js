import { createSvgElement, createText } from './elements.js';

const BOX_WIDTH = 160;
const BOX_HEIGHT = 30;
const COLUMN_WIDTH = 250;
const ROW_HEIGHT = 58;
const MARGIN = 24;
const MAX_LABEL_LENGTH = 18;

/** Returns each table's longest distance from a table without a parent, ignoring edges that close a cycle. */
function computeDepths(tables, foreignKeys) {
  const keysByChild = Map.groupBy(foreignKeys, (key) => key.child);
  const depths = new Map();
  const visitTable = (table) => {
    if (!depths.has(table)) {
      depths.set(table, -1);
      const parentDepths = (keysByChild.get(table) ?? []).map((key) => visitTable(key.parent));
      depths.set(table, Math.max(-1, ...parentDepths) + 1);
    }
    return depths.get(table);
  };
  tables.forEach(visitTable);
  return depths;
}

/** Puts parents left of their children. Odd columns are offset, so that long edges pass between boxes. */
function computePositions(tables, foreignKeys) {
  const depths = computeDepths(tables, foreignKeys);
  const positions = new Map();
  for (const [depth, column] of Map.groupBy(tables, (table) => depths.get(table))) {
    column.forEach((table, row) => positions.set(table, {
      x: 1 + depth * COLUMN_WIDTH,
      y: MARGIN + (row + (depth % 2) / 2) * ROW_HEIGHT,
    }));
  }
  return positions;
}

function drawTable(table, { x, y }) {
  const label = table.length > MAX_LABEL_LENGTH ? `${table.slice(0, MAX_LABEL_LENGTH - 1)}…` : table;
  return createSvgElement('g', {}, [
    createSvgElement('title', {}, [table]),
    createSvgElement('rect', { x, y, width: BOX_WIDTH, height: BOX_HEIGHT, rx: 5 }),
    createSvgElement('text', { x: x + BOX_WIDTH / 2, y: y + BOX_HEIGHT / 2 }, [label]),
  ]);
}

/** `fraction`, from 0 to 1, is where the arrow meets the right side of the parent's box. */
function drawForeignKey(key, child, parent, fraction) {
  const end = { x: parent.x + BOX_WIDTH, y: parent.y + BOX_HEIGHT * fraction };
  const startY = child.y + BOX_HEIGHT / 2;
  const start = key.child === key.parent
    ? `M ${end.x - 20} ${child.y} C ${end.x - 20} ${child.y - 28}`
    : `M ${child.x} ${startY} C ${child.x - 50} ${startY}`;
  const action = key.onDelete.replace('_', ' ');
  return createSvgElement('g', { class: key.onDelete }, [
    createSvgElement('title', {}, [`${key.name}: ON DELETE ${action}${key.validated ? '' : ' NOT VALID'}`]),
    createSvgElement('path', { d: `${start} ${end.x + 50} ${end.y} ${end.x + 8} ${end.y}` }),
    createSvgElement('polygon', { points: `${end.x},${end.y} ${end.x + 9},${end.y - 4} ${end.x + 9},${end.y + 4}` }),
  ]);
}

export function drawGraph({ tables, foreignKeys }) {
  if (tables.length === 0) {
    return createText('note', 'There are no tables.');
  }
  const positions = computePositions(tables, foreignKeys);
  const edges = [...Map.groupBy(foreignKeys, (key) => key.parent).values()].flatMap((keys) => keys
    .toSorted((left, right) => positions.get(left.child).y - positions.get(right.child).y)
    .map((key, index) =>
      drawForeignKey(key, positions.get(key.child), positions.get(key.parent), (index + 1) / (keys.length + 1))));
  const findMaximum = (axis) => Math.max(...[...positions.values()].map((position) => position[axis]));
  return createSvgElement(
    'svg',
    { width: findMaximum('x') + BOX_WIDTH + 2 * MARGIN, height: findMaximum('y') + BOX_HEIGHT + MARGIN / 2 },
    [...edges, ...tables.map((table) => drawTable(table, positions.get(table)))],
  );
}
