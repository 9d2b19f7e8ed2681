// Usage: node check-diagnosis.js URL SCREENSHOT
// Checks the page of a cluster in which an UPDATE waits for a lock and a SELECT keeps failing.
import assert from 'node:assert/strict';
import { inspectPage } from './browser.js';

const [url, screenshotPath] = process.argv.slice(2);
const PHONE_WIDTH = 380;

await inspectPage(url, async (page, waitForText) => {
  await waitForText('#health.error', /\d+% of the statements fail.*1 statement blocked for over 5 s, the oldest by pid \d+/);
  await waitForText('#waits tr', /UPDATE tasks SET title = \$1.*role kindb.*idle in transaction.*FOR UPDATE.*pg_terminate_backend/);
  await waitForText('#queries tr', /SELECT due FROM tasks.*100%, SQLSTATE 42703/);
  await waitForText('#nodes tr', /\d ms.*\d GB/);
  await waitForText('#hottest-partitions tr', /\d+%/);
  assert.doesNotMatch(await page.content(), /confidential/);
  await page.screenshot({ path: screenshotPath, fullPage: true });

  await page.setViewportSize({ width: PHONE_WIDTH, height: 800 });
  const rightEdges = await page.locator('td').evaluateAll((cells) => cells.map((cell) => cell.getBoundingClientRect().right));
  assert.ok(Math.max(...rightEdges) <= PHONE_WIDTH, `a cell ends at x=${Math.max(...rightEdges)}`);
});
