/**
 * Inspects a screen in each language, size and colour scheme: axe-core must find nothing, and nothing may overflow
 * sideways. With SCREENSHOTS=DIR, it also saves a picture of each.
 */
import assert from "node:assert/strict";
import { join } from "node:path";
import axe from "axe-core";
import type { Page } from "playwright-core";
import { PHONE } from "./browser.ts";

/** German has the longest words. The last is the one that the tests go on in. */
const SETTINGS = [
  { language: "cy", viewport: { width: 1200, height: 800 }, colorScheme: "light", textSize: "100%" },
  { language: "de", viewport: { width: 320, height: 640 }, colorScheme: "light", textSize: "200%" },
  { language: "ar", viewport: PHONE, colorScheme: "dark", textSize: "100%" },
  { language: "en", viewport: PHONE, colorScheme: "light", textSize: "100%" },
] as const;

/** A page in any of the three engines. */
interface Scriptable {
  evaluate: (expression: string) => Promise<unknown>;
}

/** Returns what axe-core finds, by its usual rules and the one on the size of targets that WCAG 2.2 adds. */
export async function violations(page: Scriptable): Promise<string[]> {
  if (!(await page.evaluate("!!window.axe"))) await page.evaluate(`(() => { ${axe.source} })()`);
  const options = JSON.stringify({ rules: { "target-size": { enabled: true } }, resultTypes: ["violations"] });
  const found = await page.evaluate(`window.axe.run(${options}).then((all) => JSON.stringify(all.violations))`);
  const violations = JSON.parse(found as string) as axe.Result[];
  return violations.map(({ id, nodes }) => `${id}: ${nodes[0]?.html} ${nodes[0]?.failureSummary}`);
}

/** Inspects a screen just as it stands, in any of the three engines. */
export async function audit(page: Scriptable, screen: string): Promise<void> {
  assert.deepEqual(await violations(page), [], screen);
  assert.ok(await page.evaluate("document.documentElement.scrollWidth <= innerWidth"), `${screen} overflows`);
}

export async function inspect(page: Page, screen: string) {
  for (const { language, viewport, colorScheme, textSize } of SETTINGS) {
    await page.setViewportSize(viewport);
    await page.emulateMedia({ colorScheme });
    await page.evaluate((size) => (document.documentElement.style.fontSize = size), textSize);
    if (await page.locator(`header option[value=${language}]`).count()) {
      await page.locator("header select").selectOption(language, { force: true }); // A dialog may cover it.
      await page
        .locator(`html[lang=${language === "cy" ? "en" : language}][dir=${language === "ar" ? "rtl" : "ltr"}]`)
        .waitFor();
    }
    // SCREENSHOTS names a folder for a picture of each screen, and is off since no test reads them. Turn it on to look
    // over a change of layout.
    const { SCREENSHOTS } = process.env;
    if (SCREENSHOTS) {
      const fullPage = (await page.locator("dialog, .pager").count()) === 0;
      await page.screenshot({ path: join(SCREENSHOTS, `${screen}-${language}.png`), fullPage });
    }
    // The bars at the top and the bottom cover some row at any position, which the reader scrolls out from under them.
    const bars = page.locator(".pager, .news");
    await bars.evaluateAll((all) => all.forEach((bar) => bar.style.setProperty("position", "static")));
    const found = await violations(page);
    await bars.evaluateAll((all) => all.forEach((bar) => bar.style.removeProperty("position")));
    assert.deepEqual(found, [], `${screen} in ${language}`);
    assert.ok(
      (await page.evaluate(() => document.documentElement.scrollWidth)) <= viewport.width,
      `${screen} overflows in ${language}`,
    );
  }
}
