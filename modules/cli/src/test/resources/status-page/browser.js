import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { chromium } from 'playwright-core';

/** Opens `url`, and passes the page and a function that waits for a text to `inspection`. */
export async function inspectPage(url, inspection) {
  const browser = await chromium.launch({
    executablePath: execFileSync('which', ['chromium'], { encoding: 'utf8' }).trim(),
    args: ['--disable-background-networking', '--disable-component-update'],
  });
  try {
    const page = await browser.newPage({ viewport: { width: 1400, height: 900 } });
    page.setDefaultTimeout(60_000);
    page.on('pageerror', (error) => assert.fail(error));
    await page.goto(url);
    await inspection(page, (selector, hasText) => page.locator(selector, { hasText }).first().waitFor());
  } finally {
    await browser.close();
  }
}
