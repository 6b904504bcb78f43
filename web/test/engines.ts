/** Chromium, Firefox and WebKit behind one small interface. Each is the system's own, and reaches only this machine. */
import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { existsSync, readdirSync, writeFileSync } from "node:fs";
import { connect, createServer, type ListenOptions, type Server } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { at } from "../protocol/lists.ts";
import { launch, PATIENCE_MS, PHONE, program } from "./browser.ts";
import { Programs, signal } from "./programs.ts";

/** A browser whose tabs are all in view, each as narrow as a phone's if the browser allows. It accepts the test cluster's certificate. */
export interface Engine {
  /** Closes every tab, and opens a URL in a new one. */
  reopen: (url: string) => Promise<void>;
  /** Opens a URL in one more tab, and turns to it. In Firefox alone it can be `inFront` of the last, which is then hidden. */
  open: (url: string, inFront?: boolean) => Promise<void>;
  /** Turns to a tab. They count from 0, in the order in which they were opened. */
  tab: (index: number) => Promise<unknown>;
  pressEnter: () => Promise<void>;
  evaluate: (expression: string) => Promise<unknown>;
  /** Clicks with the pointer, at a place in the window. */
  click: (x: number, y: number) => Promise<void>;
  /** Stops the processes that run its pages, as a phone does, and returns what lets them go on. */
  freeze: () => Promise<() => void>;
  quit: () => Promise<void>;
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

function freeze(pids: readonly number[]): () => void {
  signal(pids, "SIGSTOP");
  return () => signal(pids, "SIGCONT");
}

async function startChromium(): Promise<Engine> {
  const browser = await launch();
  const context = await browser.newContext({ ignoreHTTPSErrors: true, viewport: PHONE, locale: "en-GB" });
  let page = await context.newPage();
  async function open(url: string) {
    page = await context.newPage();
    await page.goto(url);
  }
  return {
    open,
    async reopen(url) {
      for (const each of context.pages()) await each.close();
      await open(url);
    },
    tab: (index) => (page = at(context.pages(), index)).bringToFront(),
    pressEnter: () => page.keyboard.press("Enter"),
    evaluate: (expression) => page.evaluate(expression),
    click: (x, y) => page.mouse.click(x, y),
    async freeze() {
      const { processInfo } = await (await browser.newBrowserCDPSession()).send("SystemInfo.getProcessInfo");
      return freeze(processInfo.filter(({ type, id }) => type === "renderer" && id > 0).map(({ id }) => id));
    },
    quit: () => browser.close(),
  };
}

/** The WebDriver commands in use, by Firefox's names for them, with the method and path that they have over HTTP. */
const COMMANDS = {
  GetWindowHandle: ["GET", "/window"],
  SwitchToWindow: ["POST", "/window"],
  NewWindow: ["POST", "/window/new"],
  SetWindowRect: ["POST", "/window/rect"],
  CloseWindow: ["DELETE", "/window"],
  Navigate: ["POST", "/url"],
  ExecuteScript: ["POST", "/execute/sync"],
  PerformActions: ["POST", "/actions"],
} as const;

type Send = (command: keyof typeof COMMANDS, parameters?: object) => Promise<unknown>;

/** `arrives` tells whether a window's first load has left it with a page. If not, one more window is tried. */
async function byWebDriver(
  send: Send,
  programs: Programs,
  arrives = (load: Promise<unknown>) => load.then(() => true),
): Promise<Engine> {
  const blank = await send("GetWindowHandle"); // This window keeps the session alive while the other is closed.
  const handles: string[] = [];
  const turnTo = (handle: unknown) => send("SwitchToWindow", { handle });
  async function load(url: string, inFront: boolean) {
    if (!inFront) await turnTo(blank);
    const { handle } = (await send("NewWindow", { type: inFront ? "tab" : "window" })) as { handle: string };
    handles.push(handle);
    await turnTo(handle);
    await send("SetWindowRect", PHONE);
    return arrives(send("Navigate", { url }));
  }
  async function open(url: string, inFront = false) {
    if (await load(url, inFront)) return;
    console.warn(`a new window got no page, and is replaced:\n${programs.describe()}`);
    handles.pop();
    await send("CloseWindow");
    assert.ok(await load(url, false), "a second window got no page either");
  }
  return {
    open,
    async reopen(url) {
      for (const handle of handles.splice(0)) {
        await turnTo(handle);
        await send("CloseWindow");
      }
      await open(url);
    },
    tab: (index) => turnTo(at(handles, index)),
    async pressEnter() {
      const actions = ["keyDown", "keyUp"].map((type) => ({ type, value: "\uE006" }));
      await send("PerformActions", { actions: [{ type: "key", id: "keys", actions }] });
    },
    evaluate: (expression) => send("ExecuteScript", { script: `return ${expression}`, args: [] }),
    async click(x, y) {
      const press = ["pointerDown", "pointerUp"].map((type) => ({ type, button: 0 }));
      const mouse = { type: "pointer", id: "mouse", actions: [{ type: "pointerMove", x, y }, ...press] };
      await send("PerformActions", { actions: [mouse] });
    },
    freeze: () => Promise.resolve(freeze(programs.pages())),
    quit: () => programs.stop(),
  };
}

/** Connects to a port, once a program listens there. */
export function reach(what: string, port: number) {
  return until(what, () => {
    const socket = connect(port, "127.0.0.1");
    return once(socket, "connect").then(
      () => socket,
      () => undefined,
    );
  });
}

/** Tells whether a server could listen at an address. */
function listens(server: Server, at: ListenOptions): Promise<boolean> {
  return once(server.listen(at), "listening").then(
    () => true,
    (error: unknown) => {
      if ((error as NodeJS.ErrnoException).code === "EADDRINUSE") return false;
      throw error;
    },
  );
}

/**
 * Finds an unused port below those that the system hands out, so that no connection takes it before its program does.
 * This process then holds the port above it until it ends, which keeps every other test from choosing the same.
 */
export async function freePort(): Promise<number> {
  for (const host = "127.0.0.1"; ;) {
    const [port, claim, probe] = [2 * randomInt(11000, 16000), createServer().unref(), createServer()];
    if (!(await listens(claim, { host, port: port + 1 })) || !(await listens(probe, { host, port }))) continue;
    await once(probe.close(), "close");
    return port;
  }
}

/** Firefox has WebDriver built in, as Marionette: over one connection, each message is its length, a colon and JSON. */
async function startFirefox(programs: Programs): Promise<Engine> {
  const port = await freePort();
  const preferences = Object.entries({
    "marionette.port": port,
    "network.dns.disabled": true,
    "network.proxy.type": 0,
    "network.captive-portal-service.enabled": false,
    "network.connectivity-service.enabled": false,
    "network.trr.mode": 5,
  }).map((entry) => `user_pref(${JSON.stringify(entry).slice(1, -1)});\n`);
  programs.run(program("firefox-esr", "FIREFOX"), (home) => {
    writeFileSync(join(home, "user.js"), preferences.join(""));
    return ["--headless", "--marionette", "--no-remote", "--profile", home];
  });
  const socket = await reach("Firefox", port);

  socket.on("error", () => socket.destroy()); // A Firefox that is killed may reset the connection.
  const chunks = socket[Symbol.asyncIterator]() as AsyncIterator<Buffer, undefined>;
  let buffer = Buffer.alloc(0);
  async function receive(): Promise<unknown> {
    for (;;) {
      const start = buffer.indexOf(":") + 1;
      const end = start + parseInt(buffer.toString("latin1", 0, start));
      if (end <= buffer.length) {
        const message: unknown = JSON.parse(buffer.toString("utf8", start, end));
        buffer = buffer.subarray(end);
        return message;
      }
      buffer = Buffer.concat([buffer, (await chunks.next()).value ?? assert.fail("Firefox has gone")]);
    }
  }
  async function send(command: string, parameters: object = {}) {
    const message = JSON.stringify([0, 1, `WebDriver:${command}`, parameters]);
    socket.write(`${Buffer.byteLength(message)}:${message}`);
    const [, , error, result] = (await receive()) as [1, 1, object | null, object];
    assert.equal(error, null, command);
    return "value" in result ? result.value : result;
  }
  await receive(); // Firefox speaks first.
  await send("NewSession", { acceptInsecureCerts: true });
  return byWebDriver(send, programs);
}

/** Returns the path of WebKitGTK's own browser, which is on no PATH. */
function miniBrowser(): string {
  const folders = ["/usr/libexec", ...readdirSync("/usr/lib").map((name) => join("/usr/lib", name))];
  const found = folders.map((folder) => join(folder, "webkit2gtk-4.1/MiniBrowser")).find(existsSync);
  return process.env.WEBKIT ?? found ?? program("MiniBrowser", "WEBKIT");
}

/**
 * The pages' opener policy would move a tab to another process as it comes or goes, and WebKit's driver never answers a
 * script that meets such a move. Chromium and Firefox keep the policy. See journal/testing/bugs/webkit-window-with-no-page.md.
 */
const WEBKIT_FLAGS = ["--automation", "--features=-CrossOriginOpenerPolicy"];

const WEBKIT_SETTINGS = {
  // With no graphics card WebKit paints through Mesa's software driver, which now and then crashes the page's process.
  WEBKIT_SKIA_ENABLE_CPU_RENDERING: "1",
  WEBKIT_DISABLE_COMPOSITING_MODE: "1",
  // It would otherwise look for the services of a desktop.
  DBUS_SESSION_BUS_ADDRESS: "disabled:",
  GSETTINGS_BACKEND: "memory",
  NO_AT_BRIDGE: "1",
};

/** WebKitGTK has a driver that speaks WebDriver over HTTP. It needs a display. */
async function startWebKit(programs: Programs): Promise<Engine> {
  // A display that resets when its last client leaves drops whoever is just connecting.
  const display = programs.run(program("Xvfb", "XVFB"), () => ["-displayfd", "1", "-nolisten", "tcp", "-noreset"]);
  const DISPLAY = `:${String((await once(createInterface(display), "line"))[0])}`;
  // Left to start the browser itself, the driver picks a port for it that any other program may take meanwhile.
  const [port, browserPort] = [await freePort(), await freePort()];
  const target = `127.0.0.1:${browserPort}`;
  programs.run(miniBrowser(), () => WEBKIT_FLAGS, { ...WEBKIT_SETTINGS, DISPLAY, WEBKIT_INSPECTOR_SERVER: target });
  programs.run(program("WebKitWebDriver", "WEBKIT_WEBDRIVER"), () => [`--port=${port}`, `--target=${target}`]);
  async function call(method: string, path: string, body?: object) {
    const response = await fetch(`http://127.0.0.1:${port}${path}`, { method, body: JSON.stringify(body) });
    const { value } = (await response.json()) as { value: unknown };
    assert.ok(response.ok, `${path}: ${JSON.stringify(value)}`);
    return value;
  }
  await until("WebKit's driver", () => call("GET", "/status").catch(() => false));
  const capabilities = { alwaysMatch: { acceptInsecureCerts: true, proxy: { proxyType: "direct" } } };
  const { sessionId } = (await call("POST", "/session", { capabilities })) as { sessionId: string };
  const session = `/session/${sessionId}`;
  const send: Send = (command, parameters) => call(COMMANDS[command][0], session + COMMANDS[command][1], parameters);
  return byWebDriver(send, programs, async (load) => {
    // If WebKit loses a new window's process as it starts, the window never answers.
    const answer = load.then(() => send("ExecuteScript", { script: "return true", args: [] }));
    return (await Promise.race([answer, sleep(PATIENCE_MS / 3, false, { ref: false })])) === true;
  });
}

/** A browser that does not answer fails the test with what its processes are doing, where it would otherwise hang the run. */
const bounded = (name: string, start: (programs: Programs) => Promise<Engine>) => async (): Promise<Engine> => {
  const programs = new Programs();
  const within =
    <A extends unknown[], R>(command: (...args: A) => Promise<R>) =>
    (...args: A) =>
      new Promise<R>((resolve, reject) => {
        const silence = () => `${name} gave no answer to ${command.name}(${String(args)})\n${programs.describe()}`;
        const timer = setTimeout(() => reject(new Error(silence())), PATIENCE_MS);
        void command(...args)
          .then(resolve, reject)
          .finally(() => clearTimeout(timer));
      });
  const { reopen, open, tab, pressEnter, evaluate, click, freeze, quit } = await start(programs).catch(
    async (cause: unknown) => {
      const error = new Error(`${name} did not start\n${programs.describe()}`, { cause });
      await programs.stop();
      throw error;
    },
  );
  return {
    reopen: within(reopen),
    open: within(open),
    tab: within(tab),
    pressEnter: within(pressEnter),
    evaluate: within(evaluate),
    click: within(click),
    freeze: within(freeze),
    quit,
  };
};

export const ENGINES = {
  Chromium: bounded("Chromium", startChromium),
  Firefox: bounded("Firefox", startFirefox),
  WebKit: bounded("WebKit", startWebKit),
};
