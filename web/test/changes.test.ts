/** A withdrawal or correction that meets a Cast (journal/voting/claims-name-changes.md), in all three engines on real nodes. */
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { en } from "../locale/en.ts";
import { startCluster } from "./cluster.ts";
import { until } from "./engines.ts";
import { startLines, type Fate, type Line } from "./line.ts";
import { OWN_STEPS, startReaders, STEPS, type Reader } from "./reader.ts";

const [cluster, readers] = await Promise.all([startCluster(), startReaders()]);
await cluster.next();
const { newLine, stop } = await startLines(cluster);
after(() => Promise.all([readers.quit(), cluster.stop()]).finally(stop));

const PATHS = { claims: /\/claim\b/, ballots: /\/ballot$/, news: /\/(entries|latest)\?/, turns: /\/ready\?/ };
type Path = keyof typeof PATHS;
const DIALOG = "[role=alertdialog]";
const VOTE_AGAINST = ["Change: Buy a second ferry", "Against", en.backToReview];

let entries = 1;
async function change(...args: string[]) {
  await cluster.change(...args);
  await cluster.spread(++entries);
}
const correct = (...flags: string[]) =>
  change("correct", "audit", "--text", `The auditors are to sell ferry ${entries}.`, ...flags);

/** A new member in one engine. */
function memberOf(reader: Reader) {
  const { link } = cluster.member();
  let line: Line;
  const count = (path: Path, fate: Fate) =>
    line.log.filter((each) => PATHS[path].test(each.url) && each.fate === fate).length;
  return {
    ...reader,
    count,
    line: () => line,
    awaitRequests: (path: Path, fate: Fate, least = 1) =>
      until(`${path} to be ${fate}`, () => Promise.resolve(count(path, fate) >= least)),
    /** Every request that `fates` does not name is passed. */
    setLine: (fates: Partial<Record<Path, Fate>>) => {
      line.decide = (url) => Object.entries(fates).find(([path]) => PATHS[path as Path].test(url))?.[1] ?? "passed";
    },
    visit: async () => {
      line = newLine(link);
      await reader.reopen(line.link);
      await reader.setWait("none");
    },
  };
}

type Member = ReturnType<typeof memberOf>;

/** Takes a new member to the review in each engine, and returns what has them all take some steps. */
async function arrive(steps = STEPS) {
  const members = new Map<Reader, Member>();
  await readers.each(async (reader) => {
    const member = memberOf(reader);
    members.set(reader, member);
    await member.visit();
    await member.press(...steps);
    await member.find(en.cast);
    await member.setHidden(true); // The page then hears of a change only because of Cast.
  });
  return (steps: (member: Member) => unknown) =>
    readers.each(async (reader) => await steps(members.get(reader) ?? assert.fail()));
}

/** Like `arrive`, for members who use their codes before they cast. */
async function arriveAndClaim() {
  const each = await arrive();
  await each(async ({ reserve, shows }) => {
    await reserve();
    await shows("claimed");
  });
  return each;
}

// This comes first, while nobody has voted. The last test finds the warning gone.
test("a member is told before Cast that few have voted, also after an early claim, which names their slot no more", async () => {
  const each = await arriveAndClaim();
  await each(async ({ shows, visit, press, line }) => {
    await shows("fewTitle");
    await visit();
    await press(...STEPS);
    await shows("fewTitle");
    assert.ok(!line().log.some(({ url }) => url.includes("slot")));
  });
});

test("a change that every node hides spends nothing, and the next press outlasts a page that is left at once", async () => {
  const each = await arrive();
  await each(({ setLine }) => setLine({ news: "emptied", turns: "emptied" }));
  await correct();
  const { claims } = await cluster.status();
  await each(async ({ press, awaitRequests }) => {
    await press(en.cast);
    await awaitRequests("claims", "passed", cluster.urls("issuer").length);
  });
  assert.equal((await cluster.status()).claims, claims);
  await each(async ({ setLine, press, says, castAndLeave, visit, shows }) => {
    setLine({});
    await says("sell ferry", DIALOG);
    await press(en.changedRead);
    await castAndLeave();
    await visit();
    await shows("savedText");
  });
});

test("a correction in another language stops nobody", async () => {
  const each = await arrive();
  await correct("--language", "es");
  await each(async ({ press, shows, lacks }) => {
    await press(en.cast);
    await shows("savedText");
    await lacks(en.changedLateTitle);
  });
});

test("after a claim whose answer was lost, and then a change, the latest marks are cast", async () => {
  const each = await arrive();
  await each(async ({ setLine, press, awaitRequests }) => {
    setLine({ claims: "unheard" });
    await press(en.cast);
    await awaitRequests("claims", "unheard");
  });
  await correct();
  await each(async ({ setHidden, press }) => {
    await setHidden(false);
    await press(en.changedRead, ...VOTE_AGAINST);
    await setHidden(true);
  });
  // The logged claim gets its signature whatever has changed, so it cannot vouch for the second press.
  await correct();
  await each(async ({ setLine, press, says, shows, count }) => {
    setLine({});
    await press(en.cast);
    await says(`sell ferry ${entries - 1}`, DIALOG);
    assert.equal(count("ballots", "passed"), 0);
    await press(en.changedRead, en.cast);
    await shows("savedText");
  });
});

test("a first claim whose answer comes late does not vouch for what has changed meanwhile", async () => {
  const each = await arrive();
  await each(async ({ setLine, press, awaitRequests }) => {
    setLine({ claims: "unheard" });
    await press(en.cast);
    await awaitRequests("claims", "unheard");
  });
  await correct();
  await each(async ({ run, setLine, says, count }) => {
    await run(() => {
      const { Date } = window;
      const now = Date.now.bind(Date);
      Date.now = () => now() + 40_000;
    });
    setLine({});
    await says(`sell ferry ${entries - 1}`, DIALOG);
    assert.equal(count("ballots", "passed"), 0);
  });
});

test("a ballot that has left is final, needs no replica, and its member is told of a later withdrawal", async () => {
  const each = await arrive([en.start, "Old Harbour Pilots", ...STEPS.slice(1)]);
  await each(async ({ setLine, press, awaitRequests }) => {
    setLine({ ballots: "cut", news: "hung" });
    await press(en.cast);
    await awaitRequests("ballots", "cut");
  });
  await change("withdraw", "board", "2");
  for (const intake of cluster.urls("intake")) {
    const listed = async () => (await (await fetch(`${intake}/changes`)).json()) as unknown[];
    await until("the intake node's news", async () => (await listed()).length === entries - 1);
  }
  await each(async ({ setLine, shows, says, count }) => {
    setLine({ news: "hung" });
    await shows("savedText");
    await shows("changedLateWithdrawal");
    await says("Old Harbour Pilots", ".notice");
    assert.equal(count("news", "hung"), 0, "the claim side was asked");
  });
});

test("a ballot that was saved unknown to its member, before a change, gives its receipt at the next visit", async () => {
  const each = await arrive(OWN_STEPS);
  const fingerprints = new Map<unknown, string>();
  await each(async ({ fact, setLine, press, awaitRequests, reopen }) => {
    fingerprints.set(fact, await fact("ballotFingerprint"));
    setLine({ ballots: "unheard" });
    await press(en.cast);
    await awaitRequests("ballots", "unheard");
    await reopen("about:blank");
  });
  await correct();
  await each(async ({ visit, shows, fact, checkCode }) => {
    await visit();
    await shows("changedLateText");
    await checkCode();
    assert.equal(await fact("ballotFingerprint"), fingerprints.get(fact));
  });
});

// A frozen tab hears of a withdrawal, but not of the receipt that another tab got before it.
test("marks that differ only by a candidate who has withdrawn are not called others", async () => {
  const each = await arrive([en.start, "West Island Pilots", ...STEPS.slice(1)]);
  await each(async ({ openFreezable, line, press, find, setFrozen, tab, shows }) => {
    await openFreezable(line().link);
    await press(en.continue, en.toReview);
    await find(en.cast);
    await setFrozen(true);
    await tab(0);
    await press(en.cast);
    await shows("savedText");
  });
  await change("withdraw", "board", "4");
  await each(async ({ tab, press, says, shows, setHidden }) => {
    await tab(1);
    await setHidden(false);
    await says("West Island Pilots", DIALOG);
    await press(en.changedRead, en.cast);
    await shows("sameText");
  });
});

test("a member who claimed early casts only on a majority's word", async () => {
  const each = await arriveAndClaim();
  await correct();
  const far = ["issuer", "board"].flatMap((role) => cluster.urls(role).slice(2));
  await each(async ({ line, press, awaitRequests, count, setLine, says }) => {
    const isFar = (url: string) => far.some((node) => url.startsWith(`${node}/`));
    line().decide = (url) => (isFar(url) ? "cut" : PATHS.news.test(url) ? "emptied" : "passed");
    await press(en.cast);
    await awaitRequests("news", "cut", far.length + 1); // A second round has begun.
    assert.equal(count("ballots", "passed"), 0);
    setLine({});
    await says("sell ferry", DIALOG);
  });
});

test("a member who claimed early hears of a change, and casts, through the one group that they reach", async () => {
  const each = await arriveAndClaim();
  await correct();
  const far = [...cluster.urls("issuer").slice(1), ...cluster.urls("board")];
  await each(async ({ line, press, says, shows }) => {
    line().decide = (url) => (far.some((node) => url.startsWith(`${node}/`)) ? "cut" : "passed");
    await press(en.cast);
    await says("sell ferry", DIALOG);
    await press(en.changedRead, en.cast);
    await shows("savedText");
  });
});

test("a member whose storage takes no more writes can still cast again after a change", async () => {
  const each = await arriveAndClaim();
  await correct();
  await each(async ({ run, press, says, shows }) => {
    await run(() => {
      const put = Reflect.get(IDBObjectStore.prototype, "put");
      IDBObjectStore.prototype.put = function (value, key) {
        const write = put.call(this, value, key);
        this.transaction.abort();
        return write;
      };
    });
    await press(en.cast, en.changedRead, ...VOTE_AGAINST.slice(0, -1));
    await run(() => dispatchEvent(new Event("focus"))); // The page reads its storage again.
    await press(en.backToReview);
    await says("Against", ".choices");
    await press(en.cast);
    await shows("savedText");
  });
});

test("a Cast that stalls says whether the servers or the device's connection are at fault", async () => {
  const each = await arrive();
  await each(async ({ line, press, shows, lacks, run }) => {
    await lacks(en.fewTitle);
    line().decide = () => "cut";
    await press(en.cast);
    await shows("castingStalled");
    await run(() => void Object.defineProperty(navigator, "onLine", { value: false }));
    await shows("castingOffline");
  });
});
