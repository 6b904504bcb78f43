/** What the board page tells an observer as real nodes fail, return and are replaced, in all three engines. */
import assert from "node:assert/strict";
import { after, test } from "node:test";
import type { Status } from "../board/status.ts";
import { en } from "../locale/board/texts.ts";
import { answer, comeBack, device, launch, shows } from "./browser.ts";
import { day, startClub } from "./club.ts";
import { startCluster } from "./cluster.ts";
import { inspect } from "./inspect.ts";
import { startReaders, type Reader } from "./reader.ts";

const [cluster, { each, quit }, browser] = await Promise.all([startCluster("-grace", "15"), startReaders(), launch()]);
let stopping: Promise<void> | undefined;
after(() => Promise.all([quit(), browser.close(), stopping ?? cluster.stop()]));
await cluster.next();

const boardPage = `${cluster.url("board:2")}/board`;
const inspected = await (await device(browser)).open(boardPage);

/** Waits for the page to show a text, and has it ask at once, as it does when the reader comes back to it. */
const learns = (key: keyof typeof en) => each(({ setHidden, shows }) => setHidden(false).then(() => shows(key)));

/** Returns the text of each row of a panel. */
const rows = ({ run }: Reader, title: string) =>
  run((title) => {
    const panel = [...document.querySelectorAll("h2")].find((each) => each.textContent === title)?.parentElement;
    return Array.from(panel?.querySelectorAll("li") ?? [], (row) => row.textContent);
  }, title);

test("the board says whether members can vote, tells a dead mixer from a waiting one, and names no dead replica", async () => {
  for (const [board, ferry] of [
    ["1,2", "for"],
    ["1,3", "against"],
    ["2", "against"],
    ["3", "abstain"],
    ["4,1", "against"],
  ]) {
    await cluster.vote(cluster.member().codes, `board=${board}`, `ferry=${ferry}`);
  }
  await each(({ reopen }) => reopen(boardPage));
  await learns("canVote");

  const dead = ["mixer:2", "board:1", "board:5"];
  for (const party of dead) await cluster.kill(party);
  await learns("cannotVote");
  await learns("mixerUnreachable");
  await each(async (reader) => {
    await reader.lacks(en.serviceDown);
    await reader.lacks(en.canVote);
    await reader.lacks("custodians"); // This election has none.
    const [live = "", down = ""] = await rows(reader, en.mixers);
    assert.ok(live.endsWith(en.stageWaiting) && down.endsWith(en.replicaDown), `${live}, ${down}`);
    await reader.says(`hustings verify ${[2, 3, 4].map((n) => cluster.url(`board:${n}`)).join(" ")} --follow`);
  });
  await shows(inspected, "cannotVote");
  await inspect(inspected, "board-outage");

  // Issuers that cannot read the log fail their probes, though they are running.
  await cluster.kill("board:4");
  await learns("serviceUnknown");
  await each(({ lacks }) => lacks(en.serviceDown));
  for (const party of [...dead, "board:4"]) await cluster.restart(party);
  await learns("canVote");
});

test("the board names the mixer whose work was set aside, and no other", async (t) => {
  const page = await (await device(browser)).open(boardPage);
  t.after(() => page.close());
  const status = (await (await page.request.get(`${cluster.url("board:2")}/status`)).json()) as Status;
  const mixers = status.mixers.map((mixer, i) => ({ ...mixer, rejected: i === 1 ? ["its proof is false"] : [] }));
  await page.route("**/status*", (route) => answer(route, { ...status, mixers, joined: true, outage: [], leader: 1 }));
  await page.reload();
  await shows(page, "mixerRejectedText");
  const lines = await page.getByRole("heading", { name: en.mixers, exact: true }).locator("..//li").allTextContents();
  assert.deepEqual(
    lines.map((line) => line.includes(en.mixerRejected.replace("{n}", "1"))),
    mixers.map((_, i) => i === 1),
  );
});

test("a poll that an outage holds open is explained until the officer ends it, and then gives its real closing time", async () => {
  for (const party of ["intake:1", "intake:2", "intake:3"]) await cluster.kill(party);
  await learns("cannotVote");
  await learns("serviceDown");
  // An issuer that has restarted cannot say that everyone whom it stamped has voted, so the close needs test votes.
  await cluster.kill("issuer:1");
  await cluster.restart("issuer:1");
  await cluster.officer("stop");
  await learns("heldOpenText");
  await cluster.restart("intake:1");
  await learns("lastCallText");
  await cluster.kill("intake:1");
  await learns("heldOpenText");
  const ending = Math.floor(Date.now() / 1000);
  await cluster.officer("end");
  await learns("endedText");
  await cluster.next();
  await learns("resultSigned");
  await each(async ({ fact, shows, run }) => {
    const shown = await fact("closedAt");
    // Each replica notes the close at its next look, which may be in another minute. The page shows the word of one.
    const statuses = cluster.urls("board").map(async (url) => (await (await fetch(`${url}/status`)).json()) as Status);
    const times = (await Promise.all(statuses)).flatMap(({ closed_at }) => closed_at ?? []);
    for (const time of times) assert.ok(ending <= time && time <= Date.now() / 1000, `a replica says ${time}`);
    const minutes = await run(
      (times) => times.map((at) => new Date(1000 * at).toLocaleTimeString("en-GB", { timeStyle: "short" })),
      times,
    );
    assert.ok(
      minutes.some((minute) => shown.includes(minute)),
      shown,
    );
    await shows("heldPastText");
  });
  await shows(inspected, "resultSigned");
  await inspect(inspected, "board-held");
});

test("a count's Next button stays under the thumb, and a lost motion looks lost and marks its majority", () =>
  each(async ({ find, click, says, run, texts }) => {
    const next = await find(en.next);
    const stages = (await texts(".story li")).length;
    assert.ok(stages > 10);
    for (let stage = 2; stage <= stages; stage++) {
      await click(...next);
      await says(`Stage ${stage} of`);
      assert.deepEqual(await find(en.next), next, `stage ${stage}`);
    }

    await says("Its majority needed 3 votes, and it had 1 (25%).");
    const { colours, marks } = await run(() => {
      const outcomes = [...document.querySelectorAll(".outcome")];
      const marks = outcomes.at(-1)?.parentElement?.querySelectorAll<HTMLElement>(".mark") ?? [];
      return {
        colours: outcomes.map((each) => getComputedStyle(each).backgroundColor),
        marks: Array.from(marks, (mark) => mark.style.insetInlineStart),
      };
    });
    assert.notEqual(colours.at(-1), colours[0]);
    assert.deepEqual(marks, ["100%"]);
  }));

test("an observer who reaches no replica is not told that none agrees", async () => {
  await (stopping = cluster.stop());
  await learns("replicasUnreached");
  await learns("boardStale");
  await each(({ lacks }) => lacks("0 of 5"));
});

test("a tab that is left open takes no answer from a later election at its address, and a wide logo keeps its shape", async (t) => {
  const canvas = await browser.newPage({ viewport: { width: 400, height: 100 } });
  await canvas.setContent(`<body style="margin: 0; font: 70px/100px serif; text-align: center">Allotments</body>`);
  const files = async (days: number) => ({
    "members.csv": "id,name,address\n1,Ann,1 Quay Street\n2,Ben,2 Quay Street\n",
    "logo.png": await canvas.screenshot(),
    "election.toml": `version = 2
title = "Annual meeting of the Allotment Society"
language = "en"
logo = "logo.png"
opens = "${day(0)}"
closes = "${day(days)}"
contest = [{ id = "shed", rule = "motion", title = "Build a shed" }]
`,
  });
  let club = await startClub(await files(2));
  t.after(() => club.stop());
  const link = await club.link("1");
  const code = /c=([\w-]+)/.exec(link)?.[1] ?? assert.fail();
  await each(async ({ reopen, shows, waitFor }) => {
    await reopen(`${club.url}/board`);
    await shows("canVote");
    await waitFor("a wide logo", () => (document.querySelector(".logo img")?.clientWidth ?? 0) > 150);
  });
  await inspected.goto(link);
  await shows(inspected, "startTitle");
  await inspect(inspected, "wide-logo");

  await club.stop();
  club = await startClub(await files(5), [], club.url);
  await learns("replacedTitle");
  await each(async ({ lacks, fill, run, says }) => {
    for (const words of ["extended", en.canVote, en.goVote]) await lacks(words);
    await fill(en.code, code);
    await run(() => [...document.forms].at(-1)?.requestSubmit());
    await says(en.replacedTitle, "form + [role=status]");
  });
  await comeBack(inspected);
  await shows(inspected, "replacedTitle");
  await inspect(inspected, "replaced");
});
