/** Chromium, Firefox and WebKit behind one small interface. Each is the system's own, and reaches only this machine. */
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createServer, type AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { firefox, type Browser } from "playwright-core";
import { launch, PATIENCE_MS, program } from "./browser.ts";

/** A browser with one tab. It accepts the test cluster's certificate. */
export interface Engine {
  /** Closes the tab, and opens a URL in a new one. */
  reopen(url: string): Promise<void>;
  evaluate(expression: string): Promise<unknown>;
  /** Clicks with the pointer, at a place in the window. */
  click(x: number, y: number): Promise<void>;
  quit(): Promise<void>;
}

/** Repeats a check until it gives something. */
export async function until<T>(what: string, check: () => Promise<T>): Promise<NonNullable<T>> {
  for (const end = Date.now() + PATIENCE_MS; Date.now() < end;) {
    const found = await check();
    if (found) return found;
    await sleep(100);
  }
  assert.fail(`waited in vain for ${what}`);
}

async function byPlaywright(browser: Browser): Promise<Engine> {
  const context = await browser.newContext({ ignoreHTTPSErrors: true });
  await context.newPage(); // This keeps the profile alive while the other tab is closed.
  let page = await context.newPage();
  return {
    async reopen(url) {
      await page.close();
      page = await context.newPage();
      await page.goto(url);
    },
    evaluate: (expression) => page.evaluate(expression),
    click: (x, y) => page.mouse.click(x, y),
    quit: () => browser.close(),
  };
}

/** Playwright drives an ordinary Firefox by WebDriver BiDi. */
async function startFirefox(): Promise<Engine> {
  const firefoxUserPrefs = {
    "network.dns.disabled": true,
    "network.proxy.type": 0,
    "network.captive-portal-service.enabled": false,
    "network.connectivity-service.enabled": false,
  };
  const executablePath = program("firefox-esr", "FIREFOX");
  return byPlaywright(await firefox.launch({ channel: "moz-firefox", executablePath, firefoxUserPrefs }));
}

async function freePort(): Promise<number> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}

/** WebKitGTK speaks classic WebDriver, and needs a display. */
async function startWebKit(): Promise<Engine> {
  const display = spawn(program("Xvfb", "XVFB"), [
    "-displayfd",
    "1",
    "-nolisten",
    "tcp",
    "-screen",
    "0",
    "1280x1024x24",
  ]);
  const DISPLAY = `:${String((await once(display.stdout, "data"))[0]).trim()}`;
  const port = await freePort();
  const driver = spawn(program("WebKitWebDriver", "WEBKIT_WEBDRIVER"), [`--port=${port}`, "--host=127.0.0.1"], {
    env: { PATH: process.env.PATH, HOME: process.env.HOME, LANG: "en_GB.UTF-8", DISPLAY },
    stdio: "ignore",
  });
  const end = () => [driver, display].forEach((child) => child.kill());
  process.once("exit", end);

  let base = `http://127.0.0.1:${port}`;
  async function send<T>(method: string, path: string, body?: object): Promise<T> {
    const response = await fetch(base + path, { method, body: JSON.stringify(body) });
    const { value } = (await response.json()) as { value: T };
    assert.ok(response.ok, `${path}: ${JSON.stringify(value)}`);
    return value;
  }
  await until("WebKit's driver", () => send("GET", "/status").catch(() => false));
  const capabilities = { alwaysMatch: { acceptInsecureCerts: true, proxy: { proxyType: "direct" } } };
  base += `/session/${(await send<{ sessionId: string }>("POST", "/session", { capabilities })).sessionId}`;
  const blank = await send<string>("GET", "/window");
  async function newTab() {
    await send("POST", "/window", { handle: blank });
    await send("POST", "/window", await send<{ handle: string }>("POST", "/window/new", { type: "tab" }));
  }
  await newTab();
  return {
    async reopen(url) {
      await send("DELETE", "/window");
      await newTab();
      await send("POST", "/url", { url });
    },
    evaluate: (expression) => send("POST", "/execute/sync", { script: `return ${expression}`, args: [] }),
    async click(x, y) {
      const actions = [
        { type: "pointerMove", x, y },
        ...["pointerDown", "pointerUp"].map((type) => ({ type, button: 0 })),
      ];
      await send("POST", "/actions", { actions: [{ type: "pointer", id: "mouse", actions }] });
    },
    quit: () => send<undefined>("DELETE", "").finally(end),
  };
}

export const ENGINES = {
  Chromium: async () => byPlaywright(await launch()),
  Firefox: startFirefox,
  WebKit: startWebKit,
};
