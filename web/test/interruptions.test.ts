/** A Cast that meets an outage, a second tab, a lock or the close, in all three engines on real nodes. */
import assert from "node:assert/strict";
import { after, test } from "node:test";
import type { Status } from "../board/status.ts";
import { en } from "../locale/en.ts";
import { startCluster } from "./cluster.ts";
import { until } from "./engines.ts";
import { startReaders, STEPS, type Reader } from "./reader.ts";

const [cluster, { each, quit }] = await Promise.all([startCluster(), startReaders()]);
after(() => Promise.all([quit(), cluster.stop()]));
await cluster.next();

const all = (role: string) => cluster.urls(role).map((_, i) => `${role}:${i + 1}`);
const elsewhere = (link: string) => link.replace(cluster.url("board:1"), cluster.url("board:2"));

async function whileDown(parties: string[], work: () => Promise<void>) {
  for (const party of parties) await cluster.kill(party);
  try {
    await work();
  } finally {
    for (const party of parties) await cluster.restart(party);
  }
}

/** Gives each engine a value of its own, which lasts from one `each` to the next. */
function perEngine<T>(make: () => T): (reader: Reader) => T {
  const values = new Map<Reader, T>();
  return (reader) => values.set(reader, values.get(reader) ?? make()).get(reader) as T;
}

/** Opens a member's review in tabs 0 and 1, freezes the second, and returns the first's fingerprint. */
async function twoReviews({ reopen, openFreezable, tab, press, find, fact, setFrozen }: Reader, link: string) {
  await reopen(link);
  await press(...STEPS);
  await find(en.cast);
  await openFreezable(link);
  await press(en.continue, en.toReview);
  await find(en.cast);
  await setFrozen(true);
  await tab(0);
  return fact("ballotFingerprint");
}

const CHANGE = ["Change: Buy a second ferry", "Against", en.backToReview];

test("a tab that showed other marks than were cast says so, and one that showed the same says that", async () => {
  for (const [steps, verdict] of [
    [CHANGE, "otherText"],
    [[], "sameText"],
    [[en.cast], "sameText"],
  ] as const) {
    await each(async (reader) => {
      const { tab, press, shows, setFrozen, fact } = reader;
      const fingerprint = await twoReviews(reader, cluster.member().link);
      await press(en.cast);
      await shows("savedText");
      await tab(1);
      await press(...steps);
      // A second look at the storage makes the page draw the review once more, after the first has found the receipt.
      await reader.run(() => {
        const get = Reflect.get(IDBObjectStore.prototype, "get");
        let left = 50;
        IDBObjectStore.prototype.get = function (key) {
          const read = get.call(this, key);
          if (left-- > 0) read.addEventListener("success", () => dispatchEvent(new Event("storage")));
          return read;
        };
      });
      await setFrozen(false);
      await shows(verdict);
      assert.equal(await fact("ballotFingerprint"), fingerprint);
    });
  }
});

test("in a full outage the first Cast wins, even if its page is closed, and the other tab says so", async () => {
  const visit = perEngine(() => ({ ...cluster.member(), fingerprint: "" }));
  await each(async (reader) => (visit(reader).fingerprint = await twoReviews(reader, visit(reader).link)));
  await whileDown([...all("board"), ...all("issuer")], () =>
    each(async ({ tab, press, shows, follow }) => {
      await press(en.cast);
      await shows("castingSlow");
      await follow("about:blank");
      await tab(1);
      await press(...CHANGE, en.cast);
      await shows("castingSlow");
    }),
  );
  await each(async (reader) => {
    await reader.shows("yourReceipt");
    assert.equal(await reader.fact("ballotFingerprint"), visit(reader).fingerprint);
    await reader.shows("otherText");
  });
});

test("a Cast whose page is closed is finished by the member's other tabs, however many there are", async () => {
  await each(async (reader) => {
    const { link } = cluster.member();
    await twoReviews(reader, link);
    await reader.open(link);
    await reader.shows("resumed");
    await reader.tab(1);
    await reader.setFrozen(false);
    await reader.tab(0);
  });
  await whileDown(all("issuer"), () =>
    each(async ({ press, shows, follow }) => {
      await press(en.cast);
      await shows("castingSlow");
      await follow("about:blank");
    }),
  );
  await each(({ tab, shows }) => tab(1).then(() => shows("sameText")));
});

test("two tabs that both cast, and are reloaded while sending, each say whose marks count", async () => {
  await each((reader) => twoReviews(reader, cluster.member().link));
  await whileDown(all("issuer"), () =>
    each(async ({ tab, press, shows, reload }) => {
      await press(en.cast);
      await shows("castingSlow");
      await tab(1);
      await press(...CHANGE, en.cast);
      await shows("castingSlow");
      for (const i of [0, 1]) {
        await tab(i);
        await reload();
        await shows("castingTitle");
      }
      await shows("castingOther");
    }),
  );
  await each(async ({ tab, shows }) => {
    await shows("otherText");
    await tab(0);
    await shows("savedText");
  });
});

test("a page that locks with a Cast unsent says that the ballot may not be saved", async () => {
  const member = perEngine(() => cluster.member());
  await each((reader) => twoReviews(reader, member(reader).link));
  await whileDown(all("issuer"), () =>
    each(async (reader) => {
      const { tab, press, shows, reopen, open, loseStorage } = reader;
      await press(en.cast);
      await shows("castingSlow");
      await tab(1);
      await press(en.leave);
      await shows("leftUnconfirmedTitle");
      await tab(0);
      await shows("leftUnconfirmedTitle");

      await reopen(member(reader).link);
      await shows("castingTitle");
      await reader.putClockBack();
      await reader.reload();
      await shows("leftUnconfirmedTitle");

      await reopen(member(reader).link);
      await shows("castingSlow");
      await loseStorage();
      await open(cluster.member().link);
      await shows("startTitle");
      await press(en.leave);
      await shows("leftUncastTitle");
      await tab(0);
      await shows("leftUnconfirmedTitle");
    }),
  );
});

test("a Cast whose storage is evicted during an outage still ends in its receipt", async () => {
  const visit = perEngine(() => ({ fingerprint: "" }));
  await each(async (reader) => (visit(reader).fingerprint = await twoReviews(reader, cluster.member().link)));
  await whileDown(all("issuer"), () =>
    each(async ({ press, shows, loseStorage }) => {
      await press(en.cast);
      await shows("castingSlow");
      await loseStorage();
    }),
  );
  await each(async (reader) => {
    await reader.shows("savedText");
    assert.equal(await reader.fact("ballotFingerprint"), visit(reader).fingerprint);
  });
});

test("a secret that is evicted while its claim is on the way is stored again with the credential", () =>
  each(async (reader) => {
    const { reopen, press, run, shows, fact, waitFor } = reader;
    const { link } = cluster.member();
    await reopen(link);
    await press(...STEPS, en.reserveTitle);
    await run(() => {
      const ask = fetch.bind(window);
      const released = new Promise((resolve) => addEventListener("evicted", resolve));
      const hold = () => (document.body.toggleAttribute("data-claiming", true), released);
      Object.assign(window, {
        fetch: async (url: string, init: object) => (url.endsWith("/claim") && (await hold()), ask(url, init)),
      });
    });
    await press(en.reserveDo);
    await waitFor("the claim", () => document.body.hasAttribute("data-claiming"));
    await reader.loseStorage();
    await run(() => dispatchEvent(new Event("evicted")));
    await press(en.recoveryTitle);
    const code = await fact("recoveryCode");
    await reopen(link);
    await press(en.recoveryTitle);
    assert.equal(await fact("recoveryCode"), code);
    await press(...STEPS, en.cast);
    await shows("savedText");
  }));

test("no slot is spent while no ballot can be saved", async () => {
  await each(async ({ reopen, press }) => {
    await reopen(cluster.member().link);
    await press(...STEPS);
  });
  const { claims } = await cluster.status();
  await whileDown(all("intake"), async () => {
    for (const url of cluster.urls("board")) {
      await until(
        "the outage",
        async () => ((await (await fetch(`${url}/status`)).json()) as Status).can_vote === false,
      );
    }
    await each(async ({ press, shows }) => {
      await press(en.cast);
      await shows("castingSlow");
    });
    assert.equal((await cluster.status()).claims, claims);
  });
  await each(({ shows }) => shows("savedText"));
});

test("a Cast that stalled before its credential is not sent for a candidate who has since withdrawn", async () => {
  const member = perEngine(() => cluster.member());
  const steps = [en.start, "Old Harbour Pilots", ...STEPS.slice(1)];
  await each(async (reader) => {
    await reader.reopen(member(reader).link);
    await reader.press(...steps);
    await reader.find(en.cast);
  });
  await whileDown(all("issuer"), async () => {
    await each(async ({ press, shows, reopen }) => {
      await press(en.cast);
      await shows("castingSlow");
      await reopen("about:blank");
    });
    await cluster.change("withdraw", "board", "2");
  });
  await cluster.spread(2);
  await each(async (reader) => {
    const { says, press, shows, lacks } = reader;
    await reader.reopen(member(reader).link);
    await says("Old Harbour Pilots.", "[role=alertdialog]");
    await press(en.changedRead);
    await shows("resumedChanged");
    await lacks(en.resumed);
    await press(en.continue, en.toReview, en.cast);
    await shows("savedText");
  });
});

test("after the close, a member learns that their ballot never arrived, or finds the one from another device", async () => {
  const unlucky = perEngine(() => cluster.member());
  await each(async (reader) => {
    const { reopen, open, press, shows, fact, fill, find, setHidden } = reader;
    const { link } = cluster.member();
    await reopen(link);
    await press(...STEPS, en.reserveTitle, en.reserveDo, en.recoveryTitle);
    const code = await fact("recoveryCode");
    await setHidden(true);
    await open(elsewhere(link));
    await press(en.usedUnfinishedTitle);
    await fill(en.recoveryCode, code);
    await press(en.continue, ...STEPS, en.cast);
    await shows("savedTitle");

    await open(unlucky(reader).link);
    await press(...STEPS, en.reserveTitle, en.reserveDo);
    await shows("claimed");
    await find(en.cast);
    await reader.missOutage();
  });
  await whileDown(all("intake"), () =>
    each(async ({ press, shows, follow }) => {
      await press(en.cast);
      await shows("castingSend");
      await follow(`${cluster.url("board:1")}/board`);
      await shows("publicBoard", "h1");
    }),
  );
  await cluster.next();
  await whileDown(all("intake"), async () => {
    await each(async (reader) => {
      const { tab, press, shows, lacks, fact } = reader;
      await reader.open(unlucky(reader).link);
      await shows("castingClosed");
      await press(en.elsewhereDo);
      await shows("lateText");
      await lacks(en.castingTitle);

      await tab(1);
      const fingerprint = await fact("ballotFingerprint");
      await tab(0);
      await press(en.cast);
      await shows("lateClaimedText");
      await press(en.elsewhereTitle, en.elsewhereDo);
      await shows("otherText");
      assert.equal(await fact("ballotFingerprint"), fingerprint);
    });
  });
});
