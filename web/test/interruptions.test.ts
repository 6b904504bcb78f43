/** A Cast that meets an outage or the close, in all three engines on real nodes. */
import assert from "node:assert/strict";
import { after, test } from "node:test";
import type { Status } from "../board/status.ts";
import { en } from "../locale/en.ts";
import { startCluster } from "./cluster.ts";
import { until } from "./engines.ts";
import { perEngine, startReaders, STEPS } from "./reader.ts";

const [cluster, { each, quit }] = await Promise.all([startCluster(), startReaders()]);
after(() => Promise.all([quit(), cluster.stop()]));
await cluster.next();

const elsewhere = (link: string) => link.replace(cluster.url("issuer:1"), cluster.url("issuer:2"));

test("no slot is spent while no ballot can be saved", async () => {
  await each(async ({ reopen, press }) => {
    await reopen(cluster.member().link);
    await press(...STEPS);
  });
  const { claims } = await cluster.status();
  await cluster.whileDown(["intake"], async () => {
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
  const steps = [en.startOwn, "Old Harbour Pilots", ...STEPS.slice(1)];
  await each(async (reader) => {
    await reader.reopen(member(reader).link);
    await reader.press(...steps);
    await reader.find(en.cast);
  });
  await cluster.whileDown(["issuer"], async () => {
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
    const { reopen, open, press, shows, fill, find, setHidden } = reader;
    const { link } = cluster.member();
    await reopen(link);
    await press(...STEPS);
    const code = await reader.reserve();
    await shows("claimed");
    await setHidden(true);
    await open(elsewhere(link));
    await press(en.usedUnfinishedTitle);
    await fill(en.recoveryCode, code);
    await press(en.continue, ...STEPS, en.cast);
    await shows("savedTitle");

    await open(unlucky(reader).link);
    await press(...STEPS);
    await reader.reserve();
    await shows("claimed");
    await find(en.cast);
    await reader.missOutage();
  });
  await cluster.whileDown(["intake"], () =>
    each(async ({ press, shows, follow }) => {
      await press(en.cast);
      await shows("castingSend");
      await follow(`${cluster.url("board:1")}/board`);
      await shows("publicBoard", "h1");
    }),
  );
  await cluster.next();
  // Only the ballot side may be asked about a ballot, so there is no answer while it is down.
  await cluster.whileDown(["intake"], () =>
    each(async (reader) => {
      await reader.open(unlucky(reader).link);
      await reader.shows("castingClosed");
      await reader.press(en.elsewhereDo);
      await reader.shows("slotUnknown");
    }),
  );
  await each(async ({ tab, press, shows, lacks, fact }) => {
    await shows("lateClaimedText");
    await press(en.elsewhereTitle, en.elsewhereDo);
    await shows("elsewhereNone");
    await lacks(en.castingTitle);

    await tab(1);
    const fingerprint = await fact("ballotFingerprint");
    await tab(0);
    await press(en.cast);
    await shows("lateClaimedText");
    await press(en.elsewhereTitle, en.elsewhereDo);
    await shows("unknownText");
    assert.equal(await fact("ballotFingerprint"), fingerprint);
  });
});
