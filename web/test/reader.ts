/** What a member or an observer does and sees, in any of the three engines. */
import assert from "node:assert/strict";
import { en } from "../locale/all.ts";
import type { Key } from "../ui/text.tsx";
import { ENGINES, until, type Engine } from "./engines.ts";

/** The steps from the first screen of the test cluster's ballot to the review. */
export const STEPS = [en.start, "Saltmarsh Pilots", en.next, "Ice Plant", en.next, "For", en.toReview];

/** The same on the member's own device, where their marks outlast the tab. */
export const OWN_STEPS = [en.startOwn, ...STEPS.slice(1)];

const CONTROLS = "a, button, label, summary";

/** A reader keeps moving the pointer in each page that they have seen, so no slow test meets the lock of a shared device. */
const KEEP_MOVING = `window.moving ??= setInterval(() => dispatchEvent(new Event("pointermove")), 5000)`;

type Point = [x: number, y: number];

export function readerOf(engine: Engine) {
  /** Runs a function in the page. tsx wraps named functions in a helper, which the page lacks. */
  const run = <A extends unknown[], R>(work: (...args: A) => R, ...args: A) =>
    engine.evaluate(
      `(${KEEP_MOVING}, (__name) => (${String(work)})(...${JSON.stringify(args)}))((value) => value)`,
    ) as Promise<Awaited<R>>;
  /** Runs a function that leaves the page. The page may be gone before its answer comes, as each engine then says. */
  const leave = <A extends unknown[], R>(work: (...args: A) => R, ...args: A) =>
    run(work, ...args).catch((error: unknown) => {
      if (!/Execution context was destroyed|Document was unloaded|before the unload event/.test(String(error)))
        throw error;
    });
  /** Waits for something in the page, which may be loading meanwhile. */
  function waitFor<A extends unknown[], R>(what: string, work: (...args: A) => R, ...args: A) {
    let fault = "";
    const look = () => run(work, ...args).catch((error: unknown) => void (fault = ` after ${String(error)}`));
    return until(what, look).catch(async (error: unknown) =>
      assert.fail(`${String(error)}${fault}, in:\n${await run(() => document.body.innerText)}`),
    );
  }
  const texts = (selector: string) =>
    run(
      (selector) => Array.from(document.querySelectorAll<HTMLElement>(selector), (each) => each.innerText.trim()),
      selector,
    );
  const says = (words: string, selector = "body") =>
    waitFor(
      `"${words}" in ${selector}`,
      (words, selector) =>
        [...document.querySelectorAll<HTMLElement>(selector)].some((each) => each.innerText.includes(words)),
      words,
      selector,
    );
  /**
   * Brings the control with some text or label into view, and returns its middle once it would take a tap. To `aim` at it
   * also notes in `data-aim` what becomes of the next click, and keeps one that misses from the page.
   */
  const find = (name: string, aim = false) =>
    waitFor(
      `the control "${name}"`,
      (name, controls, aim) => {
        const meant = (each: EventTarget) =>
          each instanceof Element &&
          each.matches(controls) &&
          (each.textContent.trim() === name || each.ariaLabel === name);
        function watch(control: Element) {
          const aiming = new AbortController();
          let guarded = false;
          const guards = new MutationObserver((changes) => {
            guarded ||= changes.some(({ target }) => target === document.body || target.contains(control));
          });
          guards.observe(document.body, { subtree: true, attributeFilter: ["data-guarded"] });
          function check(event: Event) {
            aiming.abort();
            if (event.composedPath().some(meant)) return;
            event.preventDefault();
            event.stopImmediatePropagation();
            document.body.dataset.aim = guarded ? "guarded" : (event.target as Element).outerHTML.slice(0, 200);
          }
          aiming.signal.addEventListener("abort", () => guards.disconnect());
          addEventListener("click", check, { capture: true, signal: aiming.signal });
          addEventListener("aimed", () => aiming.abort(), { signal: aiming.signal });
        }
        for (const control of [...document.querySelectorAll(controls)].filter(meant)) {
          for (const scroll of [false, true]) {
            if (scroll && !control.closest("[data-guarded]")) control.scrollIntoView({ block: "center" });
            const box = control.getBoundingClientRect();
            const point: Point = [Math.round(box.x + box.width / 2), Math.round(box.y + box.height / 2)];
            if (!control.contains(document.elementFromPoint(...point))) continue;
            if (aim) watch(control);
            return point;
          }
        }
        return undefined;
      },
      name,
      CONTROLS,
      aim,
    );

  /**
   * Clicks a control. If the page has put up its guard against taps since the look, it ignores a member's tap too, and
   * the reader aims again. A control that has moved with no guard fails the test.
   */
  const pressOne = (name: string) =>
    until(`a click on "${name}"`, async () => {
      await engine.click(...(await find(name, true)));
      const missed = await leave(() => {
        dispatchEvent(new Event("aimed"));
        const { aim } = document.querySelector("body")?.dataset ?? {};
        if (aim) delete document.body.dataset.aim;
        return aim;
      });
      if (missed) assert.equal(missed, "guarded", `"${name}" moved with no guard, and the click landed on ${missed}`);
      return !missed;
    });

  const fill = (label: string, value: string) =>
    waitFor(
      `the field "${label}"`,
      (label, value) => {
        const field = [...document.querySelectorAll("label")].find((each) => each.textContent === label)?.control;
        return field && Object.assign(field, { value }).dispatchEvent(new Event("input"));
      },
      label,
      value,
    );
  const fact = (key: Key) =>
    waitFor(
      key,
      (label) =>
        [...document.querySelectorAll("main dt")].find((each) => each.textContent === label)?.nextSibling?.firstChild
          ?.textContent,
      en[key],
    );

  /** The page keeps the codes for 10 s, in case it is being reloaded. After this, any absence takes a minute. */
  const putClockBack = () =>
    run(() => {
      const { Date } = window;
      const now = Date.now.bind(Date);
      Date.now = () => now() - 60_000;
      addEventListener("pageshow", () => (Date.now = now), { capture: true });
    });

  return {
    ...engine,
    run,
    waitFor,
    texts,
    says,
    find,
    shows: (key: Key, selector?: string) => says(en[key].replace(/\{.*/, ""), selector),
    lacks: async (words: string) => {
      assert.ok(!(await texts("body")).join().includes(words), `the page says "${words}"`);
    },
    press: async (...names: string[]) => {
      for (const name of names) await pressOne(name);
    },
    /** Opens a link in the same tab. */
    follow: (url: string) => leave((url) => location.assign(url), url),
    back: () => leave(() => history.back()),
    reload: async () => {
      await leave(() => {
        document.body.id = "old";
        location.reload();
      });
      await waitFor("the reload", () => document.body.id !== "old");
    },
    fill,
    fact,
    /** Asks a receipt for its check code. */
    checkCode: () => pressOne(en.checkCodeShow).then(() => fact("checkCode")),
    typeCodes: async (codes: readonly string[]) => {
      for (const [i, code] of codes.entries()) await fill(`Voting code ${i + 1}`, code);
      await pressOne(en.continue);
    },
    /** Tells the page that it has been hidden for some time. One that was `frozen` is in view again, and any other once it is `seen`. */
    beAway: (frozen: boolean, milliseconds = 11_000) =>
      run(
        (frozen, milliseconds) => {
          const see = (value: string) => {
            Object.defineProperty(document, "visibilityState", { value, configurable: true });
            document.dispatchEvent(new Event("visibilitychange"));
          };
          const { Date } = window;
          const now = Date.now.bind(Date);
          see("hidden");
          Date.now = () => now() + milliseconds;
          if (frozen) see("visible");
          else addEventListener("seen", () => see("visible"));
        },
        frozen,
        milliseconds,
      ),
    /** Claims from the review of a poll that closes by hand, and returns the recovery code. */
    reserve: async () => {
      await pressOne(en.reserveTitle);
      await pressOne(en.reserveDo);
      const code = await fact("recoveryCode");
      await pressOne(en.earlyClaimWritten);
      await fill(en.earlyClaimType, code);
      await pressOne(en.earlyClaimDo);
      return code;
    },
    /** Tells whether the whole of an element is in the window, with nothing over its middle. */
    inView: (selector: string) =>
      run((selector) => {
        const element = document.querySelector(selector);
        const { top = -1, bottom = 0, left = 0, right = 0 } = element?.getBoundingClientRect() ?? {};
        const over = document.elementFromPoint((left + right) / 2, (top + bottom) / 2);
        return top >= 0 && bottom <= innerHeight && !!element?.contains(over);
      }, selector),
    /** A page that takes itself for hidden asks the board nothing by itself. When it is seen again, it asks at once. */
    setHidden: (value: boolean) =>
      run((value) => {
        Object.defineProperty(document, "hidden", { value, configurable: true });
        if (!value) dispatchEvent(new Event("focus"));
      }, value),
    speak: (value: string) =>
      run((value) => {
        const menu = document.querySelector("select");
        if (menu) Object.assign(menu, { value }).dispatchEvent(new Event("change"));
      }, value),
    /**
     * Opens a link in one more tab, which can be frozen. A frozen page hears nothing of other tabs, as on a phone. When
     * it thaws, the member has come back to it.
     */
    openFreezable: async (link: string) => {
      await engine.open(link.replace(/&c=.*/, ""));
      await says(en.fingerprint);
      await run((link) => {
        for (const target of [window, document] as EventTarget[]) {
          const add = target.addEventListener.bind(target);
          target.addEventListener = (type, listener: EventListener, options) => {
            const deaf = () => "frozen" in document.body.dataset && /storage|focus|visibility/.test(type);
            add(type, (event) => deaf() || listener(event), options);
          };
        }
        location.assign(link);
      }, link);
      await says(en.startTitle, "h1"); // The screen before it has a Continue too.
    },
    setFrozen: (frozen: boolean) =>
      run(
        (frozen) => document.body.toggleAttribute("data-frozen", frozen) || dispatchEvent(new Event("focus")),
        frozen,
      ),
    /** Opens a link once a function has changed the page's surroundings. The page then finds the election afresh. */
    openAfter: async <A extends unknown[]>(link: string, change: (...args: A) => void, ...args: A) => {
      await engine.reopen(link.replace(/#.*/, `#e=${"0".repeat(64)}`));
      await says(en.findWrong);
      await run(change, ...args);
      await run((link) => location.assign(link), link);
    },
    /** Has the page's questions whether a ballot can be saved answered as just before the replicas notice an outage. */
    missOutage: () =>
      run(() => {
        const ask = fetch.bind(window);
        const ok = () => Promise.resolve(Response.json({ turn: "go" }));
        Object.assign(window, {
          fetch: (url: string, init: object) => (url.includes("/ready") ? ok() : ask(url, init)),
        });
      }),
    /** Evicts all that the page's origin has stored. */
    loseStorage: () =>
      run(
        () =>
          new Promise((resolve, reject) => {
            localStorage.clear();
            sessionStorage.clear();
            Object.assign(indexedDB.deleteDatabase("hustings/v1"), { onsuccess: () => resolve(true), onerror: reject });
          }),
      ),
    putClockBack,
    /** Presses Cast. As the page begins to store that, it is told that the member has left it, and that it is kept for Back. */
    castAndLeave: async () => {
      await putClockBack();
      await run(() => {
        const begin = Reflect.get(IDBDatabase.prototype, "transaction");
        IDBDatabase.prototype.transaction = function (...args) {
          const transaction = begin.apply(this, args);
          if (transaction.mode !== "readwrite") return transaction;
          IDBDatabase.prototype.transaction = begin;
          queueMicrotask(() => dispatchEvent(new PageTransitionEvent("pagehide", { persisted: true })));
          for (const end of ["complete", "abort"])
            transaction.addEventListener(end, () => document.body.toggleAttribute("data-written", true));
          return transaction;
        };
      });
      await pressOne(en.cast);
      await waitFor("the write to end", () => document.body.hasAttribute("data-written"));
    },
    /** Runs some taps while no guard against double taps ends, so that a busy machine does not make them slow ones. */
    quickly: async (taps: () => Promise<void>) => {
      await waitFor("the guards to end", () => !document.querySelector("[data-guarded]"));
      await run(() => {
        const [wait, held] = [window.setTimeout.bind(window), [] as (() => void)[]];
        Object.assign(window, {
          setTimeout: (then: () => void, ms: number) => (ms === 500 ? -held.push(then) : wait(then, ms)),
        });
        const release = () =>
          Object.assign(window, { setTimeout: wait }).setTimeout(() => held.forEach((then) => then()));
        addEventListener("release", release, { once: true });
      });
      await taps();
      await run(() => dispatchEvent(new Event("release")));
    },
    /** Makes the wait before the cast as long or as short as it can be. Nothing secret is drawn four bytes at a time. */
    setWait: (wait: "longest" | "none") =>
      run(
        (byte) => {
          const draw = crypto.getRandomValues.bind(crypto);
          Object.assign(crypto, {
            getRandomValues: (bytes: Uint8Array<ArrayBuffer>) => (bytes.length === 4 ? bytes.fill(byte) : draw(bytes)),
          });
        },
        wait === "none" ? 0 : 255,
      ),
  };
}

export type Reader = ReturnType<typeof readerOf>;

/** Starts all three engines. `each` takes the same steps in them at once, and names the engine in which one fails. */
export async function startReaders() {
  const readers = await Promise.all(
    Object.entries(ENGINES).map(async ([name, start]) => ({ name, ...readerOf(await start()) })),
  );
  return {
    each: async (steps: (reader: Reader & { name: string }) => Promise<unknown>) => {
      const results = await Promise.allSettled(readers.map(steps));
      for (const [i, result] of results.entries()) {
        if (result.status === "rejected") throw new Error(`in ${readers[i]?.name}`, { cause: result.reason });
      }
    },
    quit: () => Promise.all(readers.map((reader) => reader.quit())),
  };
}

/** Gives each engine a value of its own, which lasts from one `each` to the next. */
export function perEngine<T>(make: () => T): (reader: Reader) => T {
  const values = new Map<Reader, T>();
  return (reader) => values.set(reader, values.get(reader) ?? make()).get(reader) as T;
}
