/**
 * One member's random way over the voting page, with a stranger at the browser whenever they leave a shared one.
 *  1. The stranger sees no mark, PIN or check code, though they reload, go back and open the history's links.
 *  2. The member ends with their receipt, and with a check code.
 */
import assert from "node:assert/strict";
import type { BrowserContext, Page } from "playwright-core";
import { en } from "../locale/en.ts";
import { at } from "../protocol/lists.ts";
import type { Member } from "./cluster.ts";
import { until } from "./engines.ts";

/** The member's one mark in each contest. */
export const MARKS = ["Saltmarsh Pilots", "Ice Plant", "Against"];

export interface Kind {
  readonly own: boolean;
  readonly byLink: boolean;
}

/** Runs in every page. All tabs share one clock, which the walk puts forward. */
function shareClock(): void {
  if (window !== top || location.protocol === "about:") return;
  const now = Date.now.bind(Date);
  Date.now = () => now() + Number(localStorage.getItem("walk/later"));
}

/** Runs in a page, until it has looked at a clock that was put forward. It looks every second, and its timers end in order. */
async function awaitClock(later: string): Promise<void> {
  const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));
  while (localStorage.getItem("walk/later") !== later) await sleep(20);
  await sleep(1100);
}

/** Runs in a page, and returns what a reader could take from it. */
function read() {
  const texts = (selector: string) =>
    Array.from(document.querySelectorAll<HTMLElement>(selector), (each) => each.innerText.trim());
  return {
    title: texts("h1").join(),
    busy: texts("main .busy").length > 0,
    controls: texts("main button, main label"),
    marks: texts(".chosen .pick, .marked .name"),
    pin: /PIN (\d{4})/.exec(texts("main").join())?.[1],
    code: texts(".check-code code")[0],
    receipt: texts(".receipt").length > 0,
    unowned: !!document.querySelector("label.confirm input:not(:checked)"),
  };
}

type Screen = ReturnType<typeof read>;

/** A click from a script passes the guard against double taps, which would take up most of the walk's time. */
const click = (page: Page, name: string) =>
  page.evaluate(async (name) => {
    const controls = [...document.querySelectorAll<HTMLElement>("main button, main label")];
    controls.find((each) => each.innerText.trim() === name)?.click();
    await new Promise((resolve) => setTimeout(resolve, 50));
  }, name);

const setHidden = (page: Page, hidden: boolean) =>
  page.evaluate((hidden) => {
    Object.defineProperty(document, "visibilityState", { value: hidden ? "hidden" : "visible", configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
  }, hidden);

const keepForBack = (page: Page, step: "pagehide" | "pageshow") =>
  page.evaluate((step) => void dispatchEvent(new PageTransitionEvent(step, { persisted: true })), step);

/** Waits until a page has something to say. A cast may go on for long, and counts as that. */
const look = (page: Page): Promise<Screen> =>
  until("a screen", async () => {
    const screen = await page.evaluate(read).catch(() => undefined); // The page may be loading.
    return screen?.title && (!screen.busy || screen.title === en.castingTitle) ? screen : undefined;
  });

const awaitCast = (page: Page) => until("the cast", async () => (await look(page)).title !== en.castingTitle);

export class Walker {
  /** What has happened so far, for the report of a failure. */
  readonly story: string[] = [];
  private page!: Page;
  private pin?: string;
  private pressedCast = false;
  /** While this is so, no ballot gets through, and the cast lasts over several steps. */
  private stalled = false;
  /** How far the walk has put the clock forward, in milliseconds. */
  private later = 0;

  constructor(
    private readonly browser: BrowserContext,
    private readonly address: string,
    private readonly member: Member,
    private readonly kind: Kind,
    /** Draws a whole number below a limit. */
    private readonly draw: (limit: number) => number,
  ) {}

  /** Returns the member's check code. */
  async walk(): Promise<string> {
    await this.browser.addInitScript(shareClock);
    await this.browser.route("**/ballot", (route) => (this.stalled ? route.abort() : route.continue()));
    await this.openTab();
    const mark = at(MARKS, this.draw(MARKS.length));
    await this.goOnUntil(({ marks }) => marks.join().includes(mark));
    await this.mishaps(1 + this.draw(2));
    this.stalled = this.draw(2) === 0;
    await this.goOnUntil(() => this.pressedCast);
    await this.mishaps(this.stalled ? 1 + this.draw(2) : this.draw(2));
    this.stalled = false;
    await this.goOnUntil(({ receipt }) => receipt);
    if (this.draw(2) === 0) await this.press(en.checkCodeShow);
    await this.mishaps(1 + this.draw(2));
    await this.goOnUntil(({ receipt }) => receipt);
    for (const page of this.browser.pages()) {
      this.page = page;
      await setHidden(page, false);
      const code = await this.askForCode();
      if (code) return code;
    }
    return assert.fail("the member has lost their check");
  }

  private async press(name: string): Promise<void> {
    this.story.push(name);
    await click(this.page, name);
  }

  private async openTab(): Promise<void> {
    for (const page of this.browser.pages()) await setHidden(page, true);
    this.page = await this.browser.newPage();
    await this.page.goto(this.kind.byLink ? this.member.link : this.address);
  }

  /** Takes the member towards their receipt, until a screen is far enough. */
  private async goOnUntil(isFarEnough: (screen: Screen) => boolean): Promise<void> {
    for (let steps = 0; steps < 40; steps++) {
      const screen = await look(this.page);
      if (isFarEnough(screen)) return;
      await this.goOn(screen);
    }
    assert.fail("the member gets no receipt");
  }

  private async goOn({ title, controls, marks, pin, unowned }: Screen): Promise<void> {
    const { page, kind, member } = this;
    const has = (name: string) => controls.includes(name);
    const unmarked = MARKS.findIndex((name) => !marks.some((mark) => mark.includes(name)));
    if (title === en.castingTitle) {
      await awaitCast(page);
    } else if (has(en.idleStay) || has(en.whoseMine)) {
      await this.press(has(en.idleStay) ? en.idleStay : en.whoseMine);
    } else if (has(en.startAgain) || has("Voting code 1")) {
      this.story.push("the letter");
      if (kind.byLink) return page.goto(member.link).then(() => page.waitForTimeout(100));
      await click(page, en.startAgain);
      await page.getByLabel("Voting code 1").fill(member.codes.join(" "));
      await click(page, en.continue);
    } else if (title === en.startTitle) {
      if (kind.own && unowned) await this.press(en.ownDevice);
      await this.press(has(en.continue) ? en.continue : kind.own ? en.startOwn : en.start);
    } else if (has(en.cast) && unmarked >= 0) {
      await page.getByRole("button", { name: en.change }).nth(unmarked).dispatchEvent("click");
    } else if (has(en.cast)) {
      this.pin = pin;
      await this.press(en.cast);
      this.pressedCast = (await look(page)).title !== title;
    } else {
      const mark = marks.length === 0 && controls.find((name) => MARKS.some((mark) => name.startsWith(mark)));
      await this.press(mark || ([en.next, en.toReview, en.backToReview].find(has) ?? assert.fail(title)));
    }
  }

  private async askForCode(): Promise<string | undefined> {
    await this.goOnUntil(({ receipt }) => receipt);
    await this.press(en.checkCodeShow);
    if (this.pin && (await look(this.page)).controls.includes(en.pinAsk)) {
      await this.page.getByLabel(en.pinAsk).fill(this.pin);
      await this.press(en.continue);
    }
    return (await look(this.page)).code;
  }

  private async pass(seconds: number): Promise<void> {
    const later = String((this.later += 1000 * seconds));
    await this.page.evaluate((later) => localStorage.setItem("walk/later", later), later);
    await Promise.all(this.browser.pages().map((page) => page.evaluate(awaitClock, later)));
  }

  private async mishaps(count: number): Promise<void> {
    for (let i = 0; i < count; i++) {
      const { controls } = await look(this.page);
      const mishaps = Object.entries(this.MISHAPS);
      const [name, mishap] = at(mishaps, this.draw(mishaps.length));
      // A lock by hand after Cast is meant to erase the check code.
      if (name === "lock" && (this.pressedCast || !controls.includes(en.leave))) continue;
      this.story.push(name.toUpperCase());
      const left = await mishap();
      if (left && (!this.kind.own || name === "lock")) await this.meetStranger();
    }
  }

  private async visitAnotherPage(seconds: number): Promise<void> {
    // An own device counts on the browser to keep the page for Back, and Playwright cannot follow a page through that.
    if (this.kind.own && seconds > 0) {
      await keepForBack(this.page, "pagehide");
      await this.pass(seconds);
      return keepForBack(this.page, "pageshow");
    }
    await this.page.goto(new URL("/healthz", this.address).href);
    await this.pass(seconds);
    await this.page.goBack();
  }

  /** Each returns true if the member has left the browser to the next person. */
  private readonly MISHAPS: Record<string, () => Promise<unknown>> = {
    lock: () => this.press(en.leave).then(() => true),
    reload: () => this.page.reload().then(() => false),
    back: () => this.goBack(this.page),
    tab: () => this.openTab(),
    glance: () => this.visitAnotherPage(0),
    elsewhere: () => this.visitAnotherPage(30).then(() => true),
    idle: () => this.pass(91).then(() => true),
    hidden: async () => {
      const { code } = await look(this.page);
      await setHidden(this.page, true);
      await this.pass(code ? 61 : 11);
      await setHidden(this.page, false);
      return true;
    },
  };

  /** Goes back one of the page's own steps, if it has any. */
  private async goBack(page: Page): Promise<void> {
    await page.evaluate(async () => {
      if (!(history.state as { depth?: number } | null)?.depth) return;
      history.back();
      await new Promise((resolve) => addEventListener("popstate", resolve));
    });
  }

  private async meetStranger(): Promise<void> {
    const pry = async (page: Page, how: string) => {
      this.story.push(`(stranger: ${how})`);
      for (const name of ["", en.checkCodeShow, en.whoseMine, en.continue, en.start]) {
        if (name) await click(page, name);
        const { marks, pin, code } = await look(page);
        assert.deepEqual(marks, [], "a stranger sees a mark");
        assert.ok(!code && (!pin || pin !== this.pin), "a stranger can check the vote");
      }
    };
    for (const page of this.browser.pages()) {
      await setHidden(page, false);
      await pry(page, "looks");
      const ways = [
        ["goes back", () => this.goBack(page)],
        ["reloads", () => page.reload()],
      ] as const;
      const [how, take] = at(ways, this.draw(ways.length));
      await take().then(() => pry(page, how));
      if (this.draw(2) === 0 && this.pressedCast) {
        this.stalled = false;
        await awaitCast(page).then(() => pry(page, "waits"));
      }
      if (this.kind.byLink) await page.goto(this.member.link).then(() => pry(page, "opens the link"));
      await setHidden(page, page !== this.page);
    }
    // Whatever the stranger has begun locks before the member is back.
    if (this.kind.byLink) await this.pass(91);
  }
}
