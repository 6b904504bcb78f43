/** Seeded random walks over the voting page, in Chromium on real nodes. WALKS sets their number, and FIRST_WALK the first. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { describe, test } from "node:test";
import type { Plugin } from "esbuild";
import { votingPage } from "../build/bundle.ts";
import { at, generate } from "../protocol/lists.ts";
import { seeded } from "../protocol/testing.ts";
import { device } from "./browser.ts";
import { hustings } from "./cluster.ts";
import { startProxy } from "./proxy.ts";
import { startVenue } from "./venue.ts";
import { MARKS, Walker, type Kind } from "./walker.ts";

const [WALKS, SEED] = [Number(process.env.WALKS ?? 8), Number(process.env.FIRST_WALK ?? 0)];

/** Half of the walks are on a shared device that was entered by link, where most can go wrong. */
const EXPOSED: Kind = { own: false, byLink: true };
const KINDS = [
  { own: true, byLink: true },
  { own: true, byLink: false },
  { own: false, byLink: false },
].flatMap((kind) => [EXPOSED, kind]);

const { cluster, browser } = await startVenue();
await cluster.next();

/** Takes the walk with a seed, on the page that a link leads to, or to which it is led `through` a proxy. */
async function walk(seed: number, through = (link: string) => link): Promise<void> {
  const [kind, member, context] = [
    at(KINDS, seed % KINDS.length),
    cluster.member(),
    await device(browser, { still: true }),
  ];
  const walker = new Walker(
    context,
    through(cluster.page),
    { ...member, link: through(member.link) },
    kind,
    seeded(`walk ${seed}`),
  );
  try {
    const given = ["--code", at(member.codes, 0), "--check-code", await walker.walk()];
    const checked = await hustings("check", ...cluster.flags, ...given);
    for (const mark of MARKS) assert.match(checked, RegExp(mark, "i"));
  } catch (error) {
    throw new Error(`FIRST_WALK=${seed}, ${JSON.stringify(kind)}: ${String(error)}\n${walker.story.join(" > ")}`, {
      cause: error,
    });
  } finally {
    await context.close();
  }
}

/** Replaces the text `right`, which a source file must hold once, as the page is built. */
function plant(file: string, right: string, wrong: string): Plugin {
  function load({ path }: { path: string }) {
    const parts = readFileSync(path, "utf8").split(right);
    assert.equal(parts.length, 2, `${file} does not hold "${right}" once`);
    return { contents: parts.join(wrong), loader: "default" as const };
  }
  return { name: "plant", setup: (build) => build.onLoad({ filter: RegExp(`${file}$`) }, load) };
}

/** Each has a seed whose walk finds it, and what that walk then says. */
const BUGS = [
  [
    "a page in view never locks",
    plant("attendance.tsx", "if (idle >= IDLE_MS + WARNING_MS) gone();", "if (false);"),
    12,
    /a stranger/,
  ],
  ["the next page gets no check code", plant("main.tsx", "carryCheckCode();", ""), 10, /lost their check/],
  ["the history's link opens the marks", plant("draft.ts", "this.exposed = exposed;", ""), 0, /a stranger/],
  [
    "an unattended cast keeps its presence",
    plant("visit.tsx", "if (unattended) voter.noteUnattended();", ""),
    18,
    /a stranger can check/,
  ],
] as const;

describe("no stranger sees a mark, and no member loses their receipt or their check", { concurrency: 6 }, () => {
  for (const seed of generate(WALKS, (i) => SEED + i)) test(`walk ${seed}`, () => walk(seed));
  for (const [name, bug, seed, finding] of BUGS) {
    test(`planted: ${name}`, async (t) => {
      const page = await votingPage([bug]);
      const through = await startProxy(
        t,
        cluster.page,
        (path, response) => path === "/" && response.setHeader("Content-Type", "text/html").end(page),
      );
      await assert.rejects(walk(seed, through), finding);
    });
  }
});
