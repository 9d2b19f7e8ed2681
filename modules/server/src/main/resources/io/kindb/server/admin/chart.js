import { createElement, createSvgElement, createText, formatValue } from './elements.js';

const WIDTH = 400;
const HEIGHT = 110;
const AXIS_WIDTH = 50;
const MARGIN = 10;

/** Returns the least of 1, 2 and 5 times a power of ten that is no less than `value`. */
function computeAxisLimit(value) {
  const power = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return [1, 2, 5, 10].map((factor) => factor * power).find((limit) => limit >= value);
}

function createLinearAxis(maxValue) {
  const limit = computeAxisLimit(maxValue);
  return { ticks: [0, limit / 2, limit], computeFraction: (value) => value / limit };
}

/** Starts at 0.1, and has a tick for each power of ten. */
function createLogarithmicAxis(maxValue) {
  const decadeCount = Math.ceil(Math.log10(Math.max(maxValue, 10))) + 1;
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, index) => 10 ** (index - 1)),
    computeFraction: (value) => Math.max(0, Math.log10(value) + 1) / decadeCount,
  };
}

/** Draws one field of the samples, oldest first. */
export function drawChart(samples, field, unit, { isLogarithmic = false } = {}) {
  if (samples === null) {
    return createText('warning', 'Unknown: the nodes did not answer.');
  }
  const axis = (isLogarithmic ? createLogarithmicAxis : createLinearAxis)(Math.max(...samples.map((sample) => sample[field])));
  const computeY = (value) => MARGIN + (1 - axis.computeFraction(value)) * HEIGHT;
  const points = samples.map((sample, index) =>
    `${AXIS_WIDTH + index / (samples.length - 1) * (WIDTH - AXIS_WIDTH)},${computeY(sample[field])}`);
  const drawGridLine = (value) => [
    createSvgElement('line', { x1: AXIS_WIDTH, x2: WIDTH, y1: computeY(value), y2: computeY(value) }),
    createSvgElement('text', { class: 'end', x: AXIS_WIDTH - 6, y: computeY(value) }, [formatValue(value)]),
  ];
  const drawTime = (sample, attributes) => createSvgElement(
    'text', { ...attributes, y: HEIGHT + 2.5 * MARGIN }, [new Date(sample.endMillis).toLocaleTimeString()]);
  return createElement('div', {}, [
    createElement('p', { class: 'figure' }, [`${formatValue(samples.at(-1)[field])} ${unit}`]),
    createSvgElement('svg', { class: 'chart', viewBox: `0 0 ${WIDTH + MARGIN} ${HEIGHT + 3.5 * MARGIN}` }, [
      ...axis.ticks.flatMap(drawGridLine),
      drawTime(samples[0], { class: 'start', x: AXIS_WIDTH }),
      drawTime(samples.at(-1), { class: 'end', x: WIDTH }),
      createSvgElement('polyline', { points: points.join(' ') }),
    ]),
  ]);
}
