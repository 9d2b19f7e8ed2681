// Usage: node check-page.js URL PID SCREENSHOT
// Checks the page of a cluster with 40 tables and a staged schema change, then suspends its node.
import assert from 'node:assert/strict';
import { inspectPage } from './browser.js';

const [url, processId, screenshotPath] = process.argv.slice(2);

/** Runs in the page. Lists each cut name, overlap of two boxes, and line through a box. */
function listGraphDefects() {
  const tables = [...document.querySelectorAll('#graph .table')]
    .map((table) => ({ name: table.textContent, box: table.querySelector('rect').getBBox(), text: table.querySelector('text').getBBox() }));
  const intersects = (left, right) => left.x + 1 < right.x + right.width && right.x + 1 < left.x + left.width
    && left.y + 1 < right.y + right.height && right.y + 1 < left.y + left.height;
  const segments = [...document.querySelectorAll('#graph polyline')].flatMap((line) => [...line.points].slice(1).map((end, index) => {
    const start = line.points[index];
    return { x: Math.min(start.x, end.x), y: Math.min(start.y, end.y), width: Math.abs(start.x - end.x), height: Math.abs(start.y - end.y) };
  }));
  return tables.flatMap(({ name, box, text }) => [
    text.width > box.width && `${name} is cut`,
    tables.some((other) => other.name !== name && intersects(box, other.box)) && `${name} overlaps a table`,
    segments.some((segment) => intersects(box, segment)) && `a line crosses ${name}`,
  ]).filter(Boolean);
}

await inspectPage(url, async (page, waitForText) => {
  await waitForText('#health.healthy', 'Healthy');
  await waitForText('#schema-changes tr', /ADD COLUMN due.*staged/);
  await waitForText('#placement', '16 partitions, 0 moving now, 0 moves pending');
  await waitForText('#rate .figure', /[1-9].* a second/);
  await waitForText('#latency .figure', /[1-9].* ms/);
  await waitForText('#graph .table', '<b>links</b>');
  assert.match(await page.textContent('#nodes'), /127\.0\.0\.1/);
  assert.match(await page.textContent('#graph'), /<i>parent<\/i>/);
  assert.equal(await page.locator('main b, main i').count(), 0);
  assert.equal(await page.locator('#graph .table').count(), 40);
  assert.deepEqual(await page.evaluate(listGraphDefects), []);
  await page.screenshot({ path: screenshotPath, fullPage: true });

  process.kill(Number(processId), 'SIGSTOP');
  try {
    await waitForText('#health.error', /Stale data from .*does not answer/);
    assert.equal(await page.getAttribute('main', 'class'), 'stale');
  } finally {
    process.kill(Number(processId), 'SIGCONT');
  }
  await page.locator('main:not(.stale)').waitFor();
});
