/** Members vote in Chromium on a real cluster. The last test finds every one of their votes in the verified count. */
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import type { BrowserContext, Page, Request, Route } from "playwright-core";
import { recordVectors } from "../checker/testing.ts";
import { Board } from "../client/board.ts";
import { readShares } from "../client/claiming.ts";
import { encrypt } from "../client/encryption.ts";
import { call } from "../client/nodes.ts";
import { en } from "../locale/en.ts";
import { makeBallot, makeClaim } from "../protocol/ballot.ts";
import { fromHex, hex } from "../protocol/bytes.ts";
import { parseCode, readSpelling } from "../protocol/code.ts";
import { blind, unblind } from "../protocol/credential.ts";
import { parseEntry, type Entry } from "../protocol/entry.ts";
import { at } from "../protocol/lists.ts";
import { orderOfElection, type Result } from "../protocol/result.ts";
import type { Key } from "../ui/text.tsx";
import {
  answer,
  cast,
  checkCodeOf,
  device,
  downloaded,
  fact,
  FIRST_CONTEST,
  heading,
  loseReplies,
  mark,
  markFromFirst,
  press,
  reserve,
  shows,
  start,
  unfold,
  USUAL,
  type Vote,
} from "./browser.ts";
import { hustings, type Member } from "./cluster.ts";
import { until } from "./engines.ts";
import { inspect } from "./inspect.ts";
import { startVenue } from "./venue.ts";

const { cluster, browser } = await startVenue();
const { signal } = new AbortController();
const board = await Board.find([cluster.url("board:1")], fromHex(cluster.election), signal);
const { election } = board;

/** Every vote that got a receipt. */
const votes: Vote[] = [];

async function finish(page: Page, vote = USUAL) {
  await cast(page);
  votes.push(vote);
}

/** Returns the options' numbers for a vote's names, by contest. */
function marksOf(vote: Vote): Record<string, number[]> {
  const numbers = (contest: number, names: readonly string[]) => {
    const all = at(election.manifest.contests, contest).candidates?.map(({ name }) => name) ?? [
      "For",
      "Against",
      "Abstain",
    ];
    return names.filter(Boolean).map((name) => all.indexOf(name) + 1);
  };
  return { board: numbers(0, vote.board), audit: numbers(1, vote.audit), ferry: numbers(2, [vote.ferry]) };
}

function requestsOf(context: BrowserContext): Request[] {
  const requests: Request[] = [];
  context.on("request", (request) => requests.push(request));
  return requests;
}

const posts = (requests: Request[], path: string) => requests.filter((each) => new URL(each.url()).pathname === path);
const bodyOf = (request: Request) => new Uint8Array(request.postDataBuffer() ?? []);
const codeFlags = ({ codes }: Member) => codes.flatMap((code) => ["--code", code]);

test("a member claims early, after typing part of the recovery code back, and later votes without naming their slot", async () => {
  const context = await device(browser);
  const requests = requestsOf(context);
  const member = cluster.member();
  let page = await context.open(member.link);
  await heading(page, en.earlyTitle);
  await unfold(page, "earlyClaimTitle");
  await press(page, "earlyClaimStart");
  const recoveryCode = await fact(page, "recoveryCode");
  await press(page, "earlyClaimWritten");
  await page.getByLabel(en.earlyClaimType).and(page.locator(":focus")).waitFor();
  await press(page, "earlyClaimDo");
  await shows(page, "recoveryBad");
  const gap = (await page.locator("form code").innerText()).indexOf("?");
  await page.getByLabel(en.earlyClaimType).fill(recoveryCode.slice((gap + 5) % 35).slice(0, 9));
  await press(page, "earlyClaimDo");
  assert.equal(posts(requests, "/claim").length, 0);
  await page.getByLabel(en.earlyClaimType).fill(recoveryCode.slice(gap, gap + 9).toLowerCase());
  await press(page, "earlyClaimDo");
  await page.locator(":focus").getByText(en.claimed).waitFor();

  await page.close();
  await cluster.next();
  const flags = ["--recovery-code", recoveryCode, "--dir", join(cluster.dir, "early"), "--gap", "0", "--json"];
  const cli = await hustings(
    "vote",
    ...cluster.flags,
    ...codeFlags(member),
    ...flags,
    "--yes",
    "--mark",
    "ferry=against",
  );
  votes.push({ board: [], audit: [], ferry: "Against" });

  // The page cannot know of that ballot until it casts its own, and then says which one counts.
  requests.length = 0;
  page = await context.open(member.link);
  await shows(page, "startClaimed");
  await mark(page);
  await shows(page, "notCastHere");
  assert.equal(await page.getByText(en.notCast).count(), 0);
  await press(page, "cast");
  await shows(page, "unknownText");
  assert.equal(requests.filter((each) => /slot|claim/.test(each.url())).length, 0, "the later visit names no slot");
  const { fingerprint, receipt } = JSON.parse(cli) as { fingerprint: string; receipt: string };
  assert.equal(await fact(page, "ballotFingerprint"), fingerprint);

  const checker = await context.open(`${cluster.url("board:3")}/board`);
  await checker.getByLabel(en.orPaste).fill(readFileSync(receipt, "utf8").replace(/index (\d+)/, "index 1"));
  await checker.getByRole("button", { name: en.check, exact: true }).first().click();
  await shows(checker, "receiptBad");
  await checker.getByLabel(en.chooseFile).setInputFiles(receipt);
  await shows(checker, "receiptOnBoard");
  await shows(checker, "receiptGood");
  await checker.getByLabel(en.orPaste).pressSequentially("x");
  await checker.getByText(en.receiptGood).waitFor({ state: "detached" });
  await checker.route("**/ballot/*", (route) => route.abort());
  await checker.getByLabel(en.orPaste).fill(readFileSync(receipt, "utf8"));
  await checker.getByRole("button", { name: en.check, exact: true }).first().click();
  await shows(checker, "receiptOffline");
  await checker.unrouteAll();
  await shows(checker, "receiptOnBoard");

  await checker.route("**/slot/*", (route) => route.abort());
  await checker.getByLabel(en.code).fill(at(member.codes, 1));
  await checker.keyboard.press("Enter");
  await shows(checker, "slotUnknown");
  await checker.unrouteAll();
  await checker.keyboard.press("Enter");
  await shows(checker, "slotClaimed");
  await context.close();
});

test("a member claims on the command line, and finishes on the page with the recovery code", async () => {
  const member = cluster.member();
  const flags = ["--claim-only", "--yes", "--json", "--dir", join(cluster.dir, "claimed")];
  const claimed = JSON.parse(await hustings("vote", ...cluster.flags, ...codeFlags(member), ...flags)) as {
    recovery_code: string;
  };
  const context = await device(browser);
  const page = await context.open(member.link);
  await heading(page, en.usedTitle);
  assert.doesNotMatch(await page.locator("main").innerText(), /entry|recovery/i);
  await unfold(page, "usedUnfinishedTitle");
  await page.getByLabel(en.recoveryCode).fill(at(member.codes, 0));
  await press(page, "continue");
  await shows(page, "recoveryBad");
  await page.getByLabel(en.recoveryCode).fill(claimed.recovery_code);
  await press(page, "continue");
  await mark(page);
  await finish(page);
  const receipt = await downloaded(page, "downloadReceipt");
  assert.match(
    await hustings("receipt", receipt.path, ...cluster.flags),
    new RegExp(await fact(page, "ballotFingerprint")),
  );

  await page.emulateMedia({ media: "print" });
  const printed = await page.locator("pre:visible").innerText();
  assert.match(receipt.text, /^Harbourline Cooperative Federation\n.*Your ballot is saved\n/s);
  assert.ok(receipt.text.endsWith(`\n\n${printed}`));

  // A printout breaks its lines anywhere, and the reader may copy the whole page.
  const checker = await context.open(`${cluster.url("board:3")}/board`);
  await checker.getByLabel(en.orPaste).fill((await page.locator("body").innerText()).replace(/.{61}/g, "$&\n"));
  await checker.getByRole("button", { name: en.check, exact: true }).first().click();
  await shows(checker, "receiptOnBoard");
  await context.close();
});

test("slips in a code are forgiven, and a typo or a stranger's code is caught before anything is sent", async () => {
  const context = await device(browser);
  const requests = requestsOf(context);
  const [first, second] = cluster.member().codes as [string, string];
  const page = await context.open(cluster.url("issuer:1"));
  await page
    .getByLabel("Voting code 1")
    .fill(second.toLowerCase().replaceAll("-", " ").replaceAll("0", "o").replaceAll("1", "l"));
  for (const [typed, problem] of [
    [first.slice(0, -1) + (first.endsWith("A") ? "B" : "A"), "codeChecksum"],
    [second, "codeRepeated"],
    [at(cluster.member().codes, 0), "codeMismatch"],
  ] as const) {
    await page.getByLabel("Voting code 2").fill(typed);
    await page.keyboard.press("Enter");
    await shows(page, problem);
  }
  assert.deepEqual(
    requests.filter((each) => /slot|claim/.test(each.url())),
    [],
  );
  await page.getByLabel("Voting code 2").fill(first.replaceAll("-", ""));
  await page.keyboard.press("Enter");
  await start(page);

  await page.locator("header select").selectOption("cy");
  assert.equal(await page.locator("h1 [lang=cy]").innerText(), "Etholiad i'r bwrdd");
  await context.close();
});

test("the two letters' links work in two tabs, and each voter has an order of their own", async () => {
  const context = await device(browser);
  const order = async (page: Page) => {
    await start(page);
    return page.locator(".pick").allInnerTexts();
  };
  const { codes, link } = cluster.member();
  await shows(await context.open(`${cluster.page}&c=${at(codes, 1)}`), "codeMissing");
  const page = await context.open(`${cluster.page}&c=${at(codes, 0)}`);
  const own = await order(page);
  assert.equal(page.url(), cluster.page);
  assert.deepEqual(await order(await context.open(link)), own);
  const other = await order(await context.open(cluster.member().link));
  assert.notDeepEqual(other, own);
  assert.deepEqual(other.sort(), own.sort());
  await context.close();
});

test("a vote calls the election's nodes alone, its cast names no member, and markup shows as text", async () => {
  const context = await device(browser);
  await context.addCookies([{ name: "tag", value: "member", url: cluster.url("intake:1") }]);
  const requests = requestsOf(context);
  const member = cluster.member();
  const markup = `<img src="/injected"><b>Bold</b>`;
  const vote = { ...USUAL, audit: [markup] };
  const page = await context.open(member.link);
  await page.evaluate(`void (navigator.storage.persist = async () => (globalThis.askedToKeep = true))`);
  await mark(page, vote);
  await page.getByText(markup).waitFor();
  assert.equal(await page.locator("main img, main b").count(), 0);
  await shows(page, "cast");
  assert.equal(posts(requests, "/claim").length, 0, "nothing is claimed before Cast");
  await finish(page, vote);
  assert.ok(await page.evaluate("globalThis.askedToKeep"), "the page asks the browser to keep its storage");

  const [document, ...calls] = requests;
  const served = (await document?.response()) ?? assert.fail();
  assert.equal(
    createHash("sha256")
      .update(await served.body())
      .digest("hex"),
    election.manifest.page,
  );
  assert.equal(served.headers()["content-security-policy"], "frame-ancestors 'none'");
  assert.match(
    await served.text(),
    /^[^<]*(<[^s][^<]*)*"Content-Security-Policy" content="default-src 'none'; script-src 'sha256-/,
  );
  for (const request of calls) {
    assert.ok(cluster.urls().includes(new URL(request.url()).origin), request.url());
    assert.equal(request.resourceType(), "fetch");
    assert.doesNotMatch(request.url(), /\/ballot\//, "a look-up would tell a replica whose ballot it is");
  }
  const claim = parseEntry(election, bodyOf(at(posts(calls, "/claim"), 0))) as Entry<"claim">;
  for (const request of posts(calls, "/ballot")) {
    assert.ok(cluster.urls("intake").includes(new URL(request.url()).origin));
    assert.equal(parseEntry(election, bodyOf(request)).kind, "ballot");
    for (const own of [claim.blinded, claim.proof, ...member.codes.map((code) => readSpelling(code))]) {
      assert.ok(!hex(bodyOf(request)).includes(hex(own.subarray(0, 16))));
    }
    if (request.failure()) continue; // It lost a race to another node.
    const { cookie, referer } = await request.allHeaders();
    assert.deepEqual([cookie, referer], [undefined, undefined]);
  }
  assert.equal((await context.cookies()).length, 1);
  for (const node of readdirSync(join(cluster.dir, "nodes"))) {
    // A node may log about its peers, and give either end of a connection that it made to a listener of theirs.
    const lines = readFileSync(join(cluster.dir, "nodes", node, "log"), "utf8")
      .replace(/.*"peer":".*/g, "")
      .replace(/(?:127\.0\.0\.1:\d+->)?127\.0\.0\.1:(\d+)/g, (text, port: string) =>
        cluster.ports.includes(port) ? "" : text,
      );
    assert.doesNotMatch(lines, /127\.0\.0\.1|Chrome/, node);
  }
  await context.close();
});

test("a closed tab or a lost reply at any step loses nothing, and only a checked receipt is success", async () => {
  const context = await device(browser);
  const requests = requestsOf(context);
  const { link } = cluster.member();
  const reopen = async (page: Page) => {
    await page.close();
    return context.open(link);
  };

  let page = await context.open(link);
  await press(page, "startOwn");
  await page.getByRole("button", { name: "Saltmarsh Pilots", exact: true }).click();
  await press(page, "next");
  page = await reopen(page);
  await shows(page, "resumed");
  await press(page, "continue");
  await page.getByRole("button", { name: "Saltmarsh Pilots, choice 1" }).waitFor();
  await markFromFirst(page, { ...USUAL, board: USUAL.board.slice(1) });
  const fingerprint = await fact(page, "ballotFingerprint");
  const claimLost = loseReplies(page, "/claim");
  await press(page, "cast");
  await claimLost;
  await shows(page, "castingStalled");
  assert.ok((await downloaded(page, "recoveryDownload")).text.includes(await fact(page, "recoveryCode")));
  await press(page, "leave");
  await heading(page, en.leftUnconfirmedTitle);

  // Intake nodes that answer with someone else's receipt, or with none.
  const slot = await call(
    `${cluster.url("board:1")}/slot/${parseCode(election, link.slice(-39)).slot}`,
    2 ** 16,
    signal,
  );
  const lies = [
    (JSON.parse(Buffer.from(slot).toString()) as { receipt: string }).receipt,
    await someReceipt(),
    "saved",
  ];
  await context.route("**/ballot", (route) => answer(route, lies.shift() ?? ""));
  page = await reopen(page);
  await page.waitForRequest(() => posts(requests, "/ballot").length > 3);
  await heading(page, en.castingTitle);

  await page.close();
  await context.unrouteAll();
  page = await context.newPage();
  const castLost = loseReplies(page, "/ballot");
  await page.goto(link);
  await castLost;
  await heading(page, en.castingTitle);
  page = await reopen(page);
  await heading(page, en.savedTitle);
  votes.push(USUAL);
  assert.equal(await fact(page, "ballotFingerprint"), fingerprint);
  for (const path of ["/claim", "/ballot"]) {
    assert.equal(new Set(posts(requests, path).map((each) => hex(bodyOf(each)))).size, 1, `every ${path} is the same`);
  }
  await shows(await reopen(page), "earlierText");
  await context.close();
});

/** Returns the good receipt of a ballot that the command line casts. */
async function someReceipt(): Promise<string> {
  const flags = ["--dir", join(cluster.dir, "other"), "--gap", "0", "--json", "--yes", "--mark", "ferry=abstain"];
  const { receipt } = JSON.parse(
    await hustings("vote", ...cluster.flags, ...codeFlags(cluster.member()), ...flags),
  ) as { receipt: string };
  votes.push({ board: [], audit: [], ferry: "Abstain" });
  return readFileSync(receipt, "utf8");
}

/** Presses Tab until a control has the focus, and then a key. The control must be in view. */
async function tabTo(page: Page, name: string, key = "Enter") {
  const focused = () =>
    page.evaluate(() => {
      const element = document.activeElement ?? document.body;
      const { left, right, top, bottom } = element.getBoundingClientRect();
      const bar = element.closest(".pager, dialog") ? undefined : document.querySelector(".pager");
      const covered = !!bar && bar.getBoundingClientRect().top < Math.max(top, 0) + 10;
      const label = element.getAttribute("aria-label") ?? (element.closest("label") ?? element).textContent;
      return {
        name: label.trim(),
        inView: !covered && left >= 0 && right <= innerWidth && bottom > 0 && top < innerHeight,
      };
    });
  let presses = 0;
  for (; (await focused()).name !== name; presses++) {
    assert.ok(presses < 200, `the keyboard does not reach ${name}`);
    await page.keyboard.press("Tab");
  }
  assert.ok((await focused()).inView, `${name} is out of view`);
  await page.keyboard.press(key);
}

test("every option can be picked by keyboard at 320 px with 200% text, and decrypts to what was shown", async () => {
  const context = await device(browser, { viewport: { width: 320, height: 640 } });
  const { link, codes } = cluster.member();
  const page = await context.open(link);
  await heading(page, en.startTitle);
  await page.evaluate(() => (document.documentElement.style.fontSize = "200%"));
  await tabTo(page, en.start);
  await heading(page, FIRST_CONTEST);
  const ranking = await page.locator(".pick").allInnerTexts();
  assert.equal(new Set(ranking).size, 24);
  for (const name of ranking) await tabTo(page, name, "Space");
  const third = at(ranking, 2);
  await tabTo(page, "See your ranking (24)");
  await tabTo(page, `Place of ${third}`, "ArrowUp");
  await page.getByRole("dialog").getByText(`${third} is now choice 2.`).waitFor();
  await page.keyboard.press("ArrowUp");
  await page.getByRole("dialog").getByText(`${third} is now choice 1.`).waitFor();
  await page.keyboard.press("Escape");
  const ranked = [third, ...ranking.filter((name) => name !== third)];
  await tabTo(page, en.next);

  const committee = await page.locator(".pick").allInnerTexts();
  const rounds = [
    { audit: committee.slice(0, 2), ferry: "For", key: "Space" },
    { audit: committee.slice(2), ferry: "Against", key: "ArrowDown" },
    { audit: committee.slice(1, 3), ferry: "Abstain", key: "ArrowDown" },
  ];
  let earlier = { audit: [] as string[], ferry: "For" };
  for (const { audit, ferry, key } of rounds) {
    const changing = earlier.audit.length > 0;
    if (changing) await tabTo(page, "Change: Audit committee");
    for (const name of [...earlier.audit, ...audit]) await tabTo(page, name, "Space");
    await tabTo(page, changing ? en.backToReview : en.next);
    if (changing) await tabTo(page, "Change: Buy a second ferry");
    await tabTo(page, earlier.ferry, key);
    await tabTo(page, changing ? en.backToReview : en.toReview);
    await shows(page, "cast");
    assert.deepEqual(await page.locator(".marked .name").allInnerTexts(), [...ranked, ...audit, ferry]);
    earlier = { audit, ferry };
  }
  await tabTo(page, en.cast);
  await heading(page, en.savedTitle);
  votes.push({ board: ranked, ...earlier });
  const given = ["--code", at(codes, 0), "--check-code", await checkCodeOf(page)];
  const { marks } = JSON.parse(await hustings("check", ...given, ...cluster.flags, "--json")) as { marks: unknown };
  assert.deepEqual(marks, marksOf({ board: ranked, ...earlier }));
  await context.close();
});

test("the page refuses shares under any key but the published one", async () => {
  const context = await device(browser);
  const requests = requestsOf(context);
  let liars = cluster.urls("issuer");
  await context.route("**/claim*", (route) => {
    if (!liars.includes(new URL(route.request().url()).origin)) return route.continue();
    // These shares do combine, into a signature under a key that would tag this one voter.
    const { blinded } = parseEntry(election, bodyOf(route.request())) as Entry<"claim">;
    return answer(route, election.suite.g1.decode(blinded)?.multiply(12345n).toBytes() ?? "");
  });
  const page = await context.open(cluster.member().link);
  await mark(page);
  await press(page, "cast");
  await heading(page, en.faultTitle);
  await shows(page, "recoveryText");
  assert.equal(posts(requests, "/ballot").length, 0);

  liars = liars.slice(0, 2);
  await press(page, "tryAgain");
  await heading(page, en.savedTitle);
  votes.push(USUAL);
  await context.close();
});

test("a credential that the issuers signed for another election is refused", async () => {
  const keys = await board.keys(0, signal);
  const { group } = election.suite;
  const credentialSecret = group.scalars.random();
  const elsewhere = { ...election, id: new Uint8Array(32) };
  const blinding = blind(elsewhere, group.base.multiply(credentialSecret).toBytes(), new Uint8Array(32));
  const claim = makeClaim(
    election,
    keys,
    cluster.member().codes.map((code) => parseCode(election, code)),
    blinding.blinded,
  );
  const shares = readShares(election, await call(`${cluster.url("issuer:1")}/claim`, 2 ** 16, signal, claim));
  const signature = unblind(elsewhere, blinding, new Map(shares), keys.credential) ?? assert.fail();
  const ballot = makeBallot(election, keys, {
    ...encrypt(election, keys, 0, [[], [], []]),
    credentialSecret,
    signature,
  });
  await assert.rejects(call(`${cluster.url("intake:1")}/ballot`, 2 ** 16, signal, ballot), { reason: "forged" });
});

test("the page refuses an election on the insecure suite", async () => {
  const context = await device(browser);
  const manifest = await (await fetch(`${cluster.url("board:1")}/manifest`)).text();
  await context.route("**/start*", (route) => answer(route, { code: "not-found" }, 404)); // It would bring the true manifest.
  await context.route("**/manifest", (route) => answer(route, manifest.replace(`"production"`, `"test-small"`)));
  await shows(await context.open(cluster.url("issuer:1")), "findInsecure");
  await context.close();
});

test("the page uses no address that its party has not signed", async () => {
  const context = await device(browser);
  const requests = requestsOf(context);
  await context.route("**/start*", async (route) => {
    const start = (await (await route.fetch()).body()).toString("latin1");
    await answer(route, Buffer.from(start.replace(cluster.url("issuer:2"), cluster.url("issuer:1")), "latin1"));
  });
  await shows(await context.open(cluster.member().link), "findUnsigned");
  assert.deepEqual(
    requests.map((each) => new URL(each.url()).pathname),
    ["/", "/start"],
  );
  await context.close();
});

test("a receipt that only three replicas have signed is no proof that a ballot is saved", async () => {
  const context = await device(browser);
  let cut = 0;
  await context.route("**/ballot", async (route) => {
    const [note = "", signatures = ""] = (await (await route.fetch()).text()).split(/(?<=\n\n)(?=—)/);
    const three = signatures.match(/^— replica-.*\n/gm)?.slice(0, 3) ?? [];
    if (three.length === 3) cut++;
    await answer(route, note + three.join(""));
  });
  const page = await context.open(cluster.member().link);
  await mark(page);
  await press(page, "cast");
  await until("more tries than there are intake nodes", () => Promise.resolve(cut > 3));
  await heading(page, en.castingTitle);
  await context.unrouteAll({ behavior: "ignoreErrors" });
  await heading(page, en.savedTitle);
  votes.push(USUAL);
  await context.close();
});

test("on a shared computer the next person learns nothing, and can vote", async () => {
  const context = await device(browser);
  const stored = async () => JSON.stringify(await context.storageState({ indexedDB: true }));
  const first = cluster.member();
  const page = await context.open(cluster.page);
  async function typeFirst() {
    await page.getByLabel("Voting code 1").fill(first.codes.join(" "));
    await press(page, "continue");
  }
  await typeFirst();
  await mark(page);
  const recoveryCode = await reserve(page);
  await shows(page, "claimed");
  await press(page, "leave");
  await press(page, "leaveAnyway");
  await shows(page, "leftClaimedText");
  await page.waitForFunction(() => history.state === null);
  await page.reload();
  await heading(page, en.welcomeTitle);
  const left = (await stored()) + page.url() + (await page.evaluate(() => JSON.stringify(sessionStorage)));
  for (const secret of [...first.codes, recoveryCode]) {
    const bytes = Buffer.from(readSpelling(secret).subarray(0, 18));
    for (const form of [secret, bytes.toString("hex"), bytes.toString("base64")]) assert.ok(!left.includes(form));
  }

  const vote = { board: ["Old Harbour Pilots"], audit: [], ferry: "" };
  const items = async () => (await stored()).match(/"key":"[0-9a-f]{64}"/g)?.length ?? 0;
  const before = await items();
  await page.goto(cluster.member().link);
  await start(page);
  assert.equal(await page.locator(".chosen").count(), 0);
  await markFromFirst(page, vote);
  await page.getByLabel(en.blankConfirm).check();
  await finish(page, vote);
  assert.equal(await items(), before + 1, "after the receipt, the secret is gone and only the receipt is kept");
  await press(page, "forget");
  await press(page, "forgetAnyway");
  await shows(page, "forgottenText");
  assert.equal(await items(), before, "all of the second member's is erased, and none of the first's");

  await press(page, "startAgain");
  await typeFirst();
  await shows(page, "resumed");
  await press(page, "continue");
  await press(page, "toReview");
  await finish(page);
  await context.close();
});

test("the page works from disk, with the board in the link or typed in", async () => {
  const file = join(cluster.dir, "vote.html");
  assert.equal((await hustings("page", "--out", file)).trim(), election.manifest.page);
  const context = await device(browser);
  const page = await context.open(pathToFileURL(file).href);
  await page.getByLabel(en.findBoard).fill(cluster.url("board:4"));
  await page.getByLabel(en.fingerprint).fill(cluster.election);
  await press(page, "continue");
  await heading(page, en.welcomeTitle);

  const { hash } = new URL(cluster.member().link);
  const linked = await context.open(
    `${pathToFileURL(file).href}${hash}&b=${encodeURIComponent(cluster.url("board:5"))}`,
  );
  await mark(linked);
  await finish(linked);

  // The policy holds without any header: a copy whose script was changed does not run.
  writeFileSync(file, readFileSync(file, "utf8").replace("</script>", ";</script>"));
  const changed = await browser.newPage();
  await changed.goto(pathToFileURL(file).href);
  assert.equal(await changed.locator("main").count(), 0);
  await Promise.all([changed.close(), context.close()]);
});

test("a member goes on while the replica that served the page, another, two issuers and two intake nodes are dead", async () => {
  const context = await device(browser);
  const { link } = cluster.member();
  const page = await context.open(link);
  await press(page, "startOwn");
  await page.getByRole("button", { name: "Saltmarsh Pilots", exact: true }).click();
  await press(page, "next");
  await page.getByRole("checkbox", { name: "Ice Plant" }).check();
  await press(page, "next");

  const dead = ["board:1", "board:4", "issuer:1", "issuer:4", "intake:1", "intake:3"];
  for (const party of dead) await cluster.kill(party);
  await page.close();
  const again = await context.open(link);
  await shows(again, "resumed");
  await press(again, "continue");
  await press(again, "next");
  await again.getByRole("radio", { name: "Against" }).check();
  await press(again, "toReview");
  await finish(again, { board: ["Saltmarsh Pilots"], audit: ["Ice Plant"], ferry: "Against" });
  assert.match(await fact(again, "signedBy"), /^3 of the 5 servers .* that signed: 2\.$/);
  for (const party of dead) await cluster.restart(party);
  await context.close();
});

test("the verified count holds exactly those votes, and the board page shows it", async () => {
  await cluster.next();
  const verified = await hustings("verify", cluster.url("board:2"), "--election", cluster.election, "--json");
  const { result } = JSON.parse(verified) as { result: Result };
  assert.deepEqual([result.ballots, result.spoiled], [votes.length, 0]);
  for (const { id, stages } of result.contests) {
    const chosen = votes.flatMap((vote) => marksOf(vote)[id]?.slice(0, id === "board" ? 1 : undefined));
    for (const [option, total] of Object.entries(at(stages, 0).votes)) {
      assert.equal(Number(total), chosen.filter((each) => each === Number(option)).length, `${id}, option ${option}`);
    }
  }

  const context = await device(browser);
  // A result that is not the one signed is passed over.
  const lies = [{ ...result, blank: result.blank + 1 }];
  await context.route("**/result?*", (route) => (lies.length > 0 ? answer(route, lies.pop() ?? "") : route.continue()));
  const page = await context.open(`${cluster.url("board:2")}/board`);
  assert.equal(await fact(page, "blankBallots"), String(result.blank));
  await page.getByRole("heading", { name: "Stage 1 of" }).waitFor();
  const winners = await page.locator(".outcome").first().locator("bdi").allInnerTexts();
  assert.deepEqual(marksOf({ ...USUAL, board: winners }).board, orderOfElection(at(result.contests, 0)).flat());

  assert.deepEqual(await page.locator(".legend .winner").allInnerTexts(), winners);
  await press(page, "next");
  const exact = Object.values(at(at(result.contests, 0).stages, 1).votes).map(Number);
  const shown = await page.locator(".totals").first().locator("li:not(.sum) .figure strong").allInnerTexts();
  assert.deepEqual(shown.map(Number).sort(), exact.sort(), "no total is rounded");

  const recordFiles = /\/(tile\/|chunk\/|manifest)/;
  async function checkHere(verdict: Key, handler: (route: Route, url: string) => Promise<void>) {
    await page.reload();
    await shows(page, "verifyHere");
    await context.route(recordFiles, (route) => handler(route, route.request().url()));
    await press(page, "verifyHere");
    await shows(page, verdict);
    await context.unroute(recordFiles);
  }
  // A cache holds an earlier election's tiles under their plain URLs, and only the last replica can be reached.
  await checkHere("verifyGood", (route, url) => {
    if (url.includes("/tile/") && !url.includes(cluster.election)) return answer(route, "an old tile");
    return url.startsWith(cluster.url("board:5")) ? route.continue() : route.abort();
  });
  await checkHere("verifyUnfinished", (route) => answer(route, "", 404));
  // Bytes that nobody has signed may be a proxy's. Another election's manifest is signed.
  await checkHere("verifyUnfinished", (route, url) =>
    url.includes("/chunk/") ? answer(route, "changed") : route.continue(),
  );
  const another = new TextDecoder().decode(recordVectors("checker").good.get("manifest"));
  await checkHere("verifyBad", (route, url) => (url.includes("/manifest") ? answer(route, another) : route.continue()));
  await shows(page, "verifyBadText");
  await inspect(page, "board-failed");
  await context.close();
});
