import { createSvgElement, createText } from './elements.js';

/** A graph shrinks to fit the page, but only while its names stay legible. Then it scrolls. */
const MIN_SCALE = 0.7;

function drawTable({ name, x, y, width, height }) {
  return createSvgElement('g', { class: 'table' }, [
    createSvgElement('rect', { x, y, width, height, rx: 5 }),
    createSvgElement('text', { x: x + width / 2, y: y + height / 2 }, [name]),
  ]);
}

function drawForeignKey({ name, onDelete, onUpdate, validated, points }) {
  const [tip, next] = points;
  const degrees = Math.atan2(next.y - tip.y, next.x - tip.x) * 180 / Math.PI;
  return createSvgElement('g', { class: onDelete }, [
    createSvgElement('title', {}, [
      `${name}: ON DELETE ${onDelete.replace('_', ' ')} ON UPDATE ${onUpdate.replace('_', ' ')}${validated ? '' : ' NOT VALID'}`,
    ]),
    createSvgElement('polyline', { points: points.map(({ x, y }) => `${x},${y}`).join(' ') }),
    createSvgElement('polygon', { points: '0,0 9,-4 9,4', transform: `translate(${tip.x} ${tip.y}) rotate(${degrees})` }),
    onUpdate === 'NO_ACTION' ? '' : createSvgElement('circle', { class: onUpdate, cx: points.at(-1).x - 5, cy: points.at(-1).y, r: 4 }),
  ]);
}

export function drawGraph({ tooLarge, width, height, tables, foreignKeys }) {
  if (tables.length === 0) {
    return createText('note', tooLarge ? 'There are too many tables and foreign keys to draw.' : 'There are no tables.');
  }
  const graph = createSvgElement(
    'svg', { width, viewBox: `0 0 ${width} ${height}` }, [...foreignKeys.map(drawForeignKey), ...tables.map(drawTable)]);
  graph.style.maxWidth = `max(100%, ${MIN_SCALE * width}px)`;
  return graph;
}
