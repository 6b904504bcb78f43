/** What could cost a member their vote or their secrecy, or lose them their way, in all three engines on real nodes. */
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { en } from "../locale/en.ts";
import { es } from "../locale/es.ts";
import { at } from "../protocol/lists.ts";
import { FIRST_CONTEST, holdTimers } from "./browser.ts";
import { startCluster } from "./cluster.ts";
import { startReaders, STEPS, type Reader } from "./reader.ts";

const [cluster, { each, quit }] = await Promise.all([startCluster(), startReaders()]);
after(() => Promise.all([quit(), cluster.stop()]));
await cluster.next();

const NEWS = "[role=alertdialog]";
const INTAKES = ["intake:1", "intake:2", "intake:3"];

/** Each host serves the page with storage of its own, so another host's page stands for another device. */
const elsewhere = (link: string) => link.replace(cluster.url("issuer:1"), cluster.url("issuer:2"));

/** Returns the names that are ranked, in their order. */
const ranked = ({ run }: Reader) =>
  run(() => Array.from(document.querySelectorAll(".ranking .card .name"), (name) => name.textContent));

const firstRows = async (reader: Reader, count: number) => {
  await reader.says(FIRST_CONTEST, "h1");
  return (await reader.texts(".pick")).slice(0, count);
};

test("a change stops the member at Cast, takes no tap, and stays in view until they cast", async () => {
  await each(async ({ reopen, press, setHidden }) => {
    await reopen(cluster.member().link);
    await press(en.start, "Old Harbour Pilots", ...STEPS.slice(1, -1));
    await setHidden(true);
  });
  await cluster.change("withdraw", "board", "2");
  await cluster.spread(2);
  await each(async ({ press, says, texts, find }) => {
    await press(en.toReview, en.cast);
    await says(`“${FIRST_CONTEST}”: Old Harbour Pilots.`, NEWS);
    await press(en.changedRead);
    await find(en.cast);
    assert.deepEqual(await texts(".marked .name"), ["Saltmarsh Pilots", "Ice Plant", "For"]);
  });

  await cluster.change("correct", "ferry", "--text", "That the Federation buy a hundred ferries.");
  await each(async ({ press, says, shows, run }) => {
    await press(en.cast);
    await says("a hundred ferries", NEWS);
    await shows("changedText", NEWS);
    assert.ok(await run((news) => !!document.activeElement?.closest(news), NEWS), "a screen reader is taken to it");
    await press(en.changedRead, "Change: Buy a second ferry", "Abstain");
  });
  assert.equal((await cluster.status()).claims, 0);

  await cluster.change(
    "correct",
    "ferry",
    "--text",
    `That the Federation buy ten ferries.${" They will be blue.".repeat(6)}`,
  );
  await each(async (reader) => {
    const { press, says, shows, find, click, texts, run, inView } = reader;
    const against = await find("Against");
    await reader.quickly(async () => {
      await reader.setHidden(false);
      await says("ten ferries", NEWS);
      await click(...against);
    });
    await press(en.changedRead);
    assert.deepEqual(await texts(".chosen"), ["Abstain"]);

    await press(en.backToReview, `Change: ${FIRST_CONTEST}`, "West Island Pilots");
    await run(() => scrollTo(0, 900));
    assert.ok(await inView(".news"));
    await press(en.backToReview);
    await reader.reload();
    await says("Old Harbour Pilots", ".notice");
    assert.deepEqual(await texts(NEWS), [], "news that was read has come back");
    await says("ten ferries", ".notice");
    await press(en.cast);
    await shows("savedTitle");

    // Nothing has changed for a member who comes afterwards.
    await reader.reopen(cluster.member().link);
    await press(en.start);
    await shows("withdrawnList");
    await reader.lacks(en.changedTitle);
  });
});

test("the reader of these tests notices a control that moves under its finger, unless the page guards against that", () =>
  each(async ({ reopen, run, find, press, shows }) => {
    const moveAtNextTap = (guard: boolean) =>
      run((guard) => {
        function move() {
          const { style } = document.body;
          style.paddingTop = `${parseInt(`0${style.paddingTop}`) + 100}px`;
          if (guard) for (const on of [true, false]) document.body.toggleAttribute("data-guarded", on);
        }
        addEventListener("pointerdown", move, { once: true });
      }, guard);
    await reopen(cluster.member().link);
    await find(en.start);
    await moveAtNextTap(false);
    await assert.rejects(press(en.start), /moved with no guard/);
    await moveAtNextTap(true);
    await press(en.start);
    await shows("rankHelp");
  }));

test("a double tap counts once, a tap on another row counts, and a slip can be undone", () =>
  each(async (reader) => {
    const { press, find, click, run } = reader;
    await reader.reopen(cluster.member().link);
    await press(en.start);
    const [first = "", second = ""] = await firstRows(reader, 2);
    await run(() => document.querySelector(".pick")?.scrollIntoView());
    const [one, two] = [await find(first), await find(second)];
    await reader.quickly(async () => {
      for (const point of [one, one, one, two, two]) await click(...point);
    });
    assert.deepEqual(await ranked(reader), [first, second]);
    await reader.quickly(async () => {
      for (const point of [one, one]) await click(...point);
    });
    assert.deepEqual(await ranked(reader), [second]);
    await press(en.undo);
    assert.deepEqual(await ranked(reader), [first, second]);

    // This lands just above and before the word "Statement".
    const miss = await run(() => {
      const word = document.createRange();
      word.selectNodeContents(document.querySelector(".option summary") ?? document);
      const { left, top } = word.getBoundingClientRect();
      return [Math.round(left - 24), Math.round(top - 8)] as const;
    });
    await reader.quickly(() => click(...miss));
    await reader.says("We ask for your vote.");
    assert.deepEqual(await ranked(reader), [first, second]);

    await press(en.next);
    await reader.says("Ice Plant");
    await reader.waitFor("the guards to end", () => !document.querySelector("[data-guarded]"));
    // A row just above the bar must not be scrolled away by the focus that the first tap gives it.
    await run(() => {
      const [row, bar] = [".option:nth-of-type(3)", ".pager"].map((each) => document.querySelector(each));
      if (row && bar) scrollTo(0, scrollY + row.getBoundingClientRect().bottom - bar.getBoundingClientRect().top);
    });
    const box = await find("Ice Plant");
    await reader.quickly(async () => {
      for (const point of [box, box]) await click(...point);
    });
    assert.deepEqual(await reader.texts(".chosen"), ["Ice Plant"]);
    assert.deepEqual(await find("Ice Plant"), box, "the row has moved");
  }));

test("Cast offers the recovery code at once, and another device does not call a bare claim a saved vote", async () => {
  const links = new Map<Reader, string>();
  await each(async (reader) => {
    const { link } = cluster.member();
    links.set(reader, link);
    await reader.reopen(link);
    await reader.press(...STEPS);
    await reader.reserve();
    await reader.shows("claimed");
    await reader.missOutage();
  });
  for (const party of INTAKES) await cluster.kill(party);
  await each(async (reader) => {
    const { reopen, press, shows, fact, lacks, fill } = reader;
    const link = links.get(reader) ?? "";
    await reader.run(holdTimers, 5000); // The code must come before the Cast is said to have stalled.
    await press(en.cast);
    await shows("castingText");
    const code = await fact("recoveryCode");
    await lacks(en.castingSlow);
    await shows("castingSend");

    await reopen(elsewhere(link));
    await shows("usedTitle", "h1");
    await shows("usedText");
    await lacks(en.usedChoices);
    await press(en.usedUnfinishedTitle);
    await fill(en.recoveryCode, code);
    await press(en.continue, ...STEPS, en.leave);
    assert.equal(await fact("recoveryCode"), code);
    await press(en.leaveAnyway);
    await shows("leftClaimedText");
    await lacks(code);
    await reopen(elsewhere(link));
    await press(...STEPS);
  });
  for (const party of INTAKES) await cluster.restart(party);
  await each(async ({ press, shows }) => {
    await press(en.cast);
    await shows("savedTitle");
  });
});

test("Cast on a second device says that its choices do not count", () =>
  each(async ({ reopen, press, shows, find, setHidden }) => {
    const { link, codes } = cluster.member();
    await reopen(link);
    await press(...STEPS);
    await find(en.cast);
    await setHidden(true);
    await cluster.vote(codes, "ferry=against");
    await press(en.cast);
    await shows("usedChoices");
  }));

test("nothing of a check outlives its member's turn", () =>
  each(async (reader) => {
    const { reopen, follow, press, shows, says, lacks, fill } = reader;
    const { link, codes } = cluster.member();
    await reopen(link);
    await press(...STEPS, en.cast);
    const code = await reader.checkCode();
    await press(en.leave);
    await shows("leftVotedText");
    await lacks(code);
    await press(en.startAgain);
    async function check() {
      await fill(en.code, at(codes, 1));
      await fill(en.checkCode, code);
      await says("Saltmarsh Pilots");
    }
    await press(en.checkTitle);
    await check();
    await press(en.done, en.checkTitle);
    await shows("checkHelpUnlinked");
    await lacks("Saltmarsh Pilots");

    await check();
    await follow(`${cluster.url("board:1")}/board`);
    await shows("publicBoard", "h1");
    await reader.back();
    await shows("checkHelpUnlinked");
    await lacks("Saltmarsh Pilots");

    await reopen(link);
    await shows("checkCodeGoneTitle");
    await lacks(code);
  }));

test("a member who comes back is told why the page is locked, and only they return to their step", () =>
  each(async (reader) => {
    const { reopen, follow, press, shows } = reader;
    const [first, second] = [cluster.member(), cluster.member()];
    async function lookAtTheBoardAndReturnAs({ codes }: typeof first) {
      await reader.putClockBack();
      await follow(`${cluster.url("board:1")}/board`);
      await shows("publicBoard", "h1");
      await reader.back();
      await shows("welcomeAway");
      await reader.typeCodes(codes);
    }
    await reopen(cluster.page);
    await reader.typeCodes(first.codes);
    await press(...STEPS);
    await shows("reviewTitle", "h1");
    await lookAtTheBoardAndReturnAs(first);
    await shows("reviewTitle", "h1");
    await lookAtTheBoardAndReturnAs(second);
    await shows("startTitle", "h1");
    await reader.lacks(en.resumed);
  }));

test("a link's code waits for the other letter's link, and one link alone invites no vote", () =>
  each(async ({ reopen, press, shows, lacks }) => {
    const [one = "", other = ""] = cluster.member().codes;
    await reopen(`${cluster.page}&c=${one}`);
    await shows("codeAccepted");
    await reopen(`${cluster.page}&c=${other}`);
    await press(...STEPS, en.cast);
    await shows("savedTitle");
    await reopen(`${cluster.page}&c=${one}`);
    await shows("usedTitle", "h1");
    await lacks(en.welcomeTitle);
    await reopen(`${cluster.page}&c=${other}`);
    await shows("earlierTitle", "h1");
  }));

test("a reload and both kinds of Back keep the place in a long list, and Done stays in view under a long ranking", () =>
  each(async (reader) => {
    const { press, run, waitFor } = reader;
    await reader.reopen(cluster.member().link);
    await press(en.start);
    const names = await firstRows(reader, 12);
    await press(...names);
    const y = await run(() => scrollY);
    assert.ok(y > 500);
    await waitFor(
      "the page to note the place",
      (y) => sessionStorage.getItem("hustings/v1/visit")?.includes(`:${y}`),
      y,
    );
    const returned = () =>
      waitFor("the place", (y) => !!document.querySelector(".ranking") && Math.abs(scrollY - y) < 2, y);
    await reader.reload();
    await returned();
    for (const goBack of [reader.back, () => press(en.back)]) {
      await press(en.next);
      await reader.says("Audit committee", "h1");
      await goBack();
      await returned();
    }

    await press(at(await reader.texts(".tally button"), 0));
    await waitFor("the sheet", () => document.querySelector("body:not([data-guarded]) dialog"));
    assert.ok(await reader.inView("dialog .primary"));
  }));

test("a receipt whose title or fingerprint was changed is not called genuine", () =>
  each(async ({ reopen, press, shows, fill, run, lacks, fact }) => {
    await reopen(cluster.member().link);
    await press(...STEPS, en.cast);
    await shows("savedTitle");
    const proof = await run(() => document.querySelector("pre")?.textContent);
    const [election, ballot] = [await fact("fingerprint"), await fact("ballotFingerprint")];
    const receipt = `Harbourline Cooperative Federation
Election reference: ${election}
Ballot reference: ${ballot}

${en.savedTitle}
${en.receiptHelp}

${proof}`;
    const other = (fingerprint: string) => (fingerprint.startsWith("7") ? "8" : "7") + fingerprint.slice(1);
    await reopen(cluster.page);
    await press(en.receiptTitle);
    const quoted = (text: string) => text.replace(/.{1,25}/g, "> $&\n");
    const vote = "You voted for Ice Plant";
    const altered = [
      receipt.replace(election, other(election)),
      receipt.replace(ballot, other(ballot)),
      receipt.replace(ballot, election).replace(election, ballot),
      quoted(receipt.replace(ballot, other(ballot))),
      receipt.replaceAll(" reference:", " fingerprint:").replace(ballot, other(ballot)), // As release 4 saved it.
    ];
    for (const text of altered) {
      await fill(en.orPaste, text);
      await press(en.check);
      await shows("receiptOnBoard");
      await shows("receiptAltered", ".bad");
    }
    const changed = [
      `${vote}.\n${receipt}`,
      receipt.replace("Federation", "Federation of 2031"),
      quoted(receipt),
      receipt.replace("— ", `${vote}\n— `),
      `${proof}${vote}`,
      `${proof}— witness-9 ${vote.replaceAll(" ", "")}${"A".repeat(83)}==\n`,
    ];
    for (const text of [...changed, receipt]) {
      await fill(en.orPaste, text);
      await press(en.check);
      await shows("receiptOnBoard");
      await (text === receipt ? lacks(en.receiptCopy) : lacks(en.receiptGood));
      await shows(text === receipt ? "receiptGood" : "receiptCopy", text === receipt ? ".good" : ".info");
    }
  }));

test("the page opens in the language of the link, unless the member has chosen another for that link", () =>
  each(async ({ reopen, shows, says, speak }) => {
    const [arabic, spanish] = [`${cluster.page}&l=ar`, `${cluster.page}&l=es-MX`];
    await reopen(arabic);
    await says("اتحاد هاربرلاين التعاوني");
    await speak("en");
    await reopen(arabic);
    await shows("welcomeTitle", "h1");
    await reopen(spanish);
    await says(es.welcomeTitle, "h1");
  }));

test("neither a late second tap nor Enter on the box for a blank casts the ballot", () =>
  each(async (reader) => {
    const { press, find, click, run, waitFor, lacks } = reader;
    await reader.reopen(cluster.member().link);
    await press(...STEPS.slice(0, -1));
    const tap = await find(en.toReview);
    // However busy the machine, the second tap comes after the page's first half second and before its third second.
    await run(holdTimers, 2000);
    await reader.quickly(async () => {
      await click(...tap);
      await reader.shows("cast");
      // A short ballot has Cast just there.
      await run((y) => {
        const { top = 0, bottom = 0 } = document.querySelector("form button")?.getBoundingClientRect() ?? {};
        document.querySelector("form")?.style.setProperty("translate", `0 ${y - (top + bottom) / 2}px`);
      }, tap[1]);
    });
    await waitFor("the page's guard to end", () => !document.body.hasAttribute("data-guarded"));
    await click(...tap);
    await lacks(en.castingTitle);
    await reader.shows("reviewTitle", "h1");

    await reader.reopen(cluster.member().link);
    await press(en.start, en.next, en.next, en.toReview, en.blankConfirm);
    await find(en.cast);
    await run(() => document.querySelector<HTMLElement>(".confirm input:checked")?.focus());
    await reader.pressEnter();
    await lacks(en.castingTitle);
    await press(en.cast);
    await reader.shows("savedTitle");
  }));

test("a change that was read in one language does not hide the next in another", async () => {
  await each(async (reader) => {
    await reader.reopen(cluster.member().link);
    await reader.press(...STEPS.slice(0, 2));
    await reader.speak("es");
  });
  await cluster.change("correct", "audit", "--text", "Elija a dos auditores.", "--language", "es");
  await each(async (reader) => {
    await reader.setHidden(false);
    await reader.press(es.changedRead);
    await reader.speak("en");
    await reader.find(en.next);
  });
  await cluster.change("withdraw", "board", "5");
  await each(async ({ setHidden, says }) => {
    await setHidden(false);
    await says("North Quay Net Menders", NEWS);
  });
});

test("issuers that lag behind a withdrawal do not let it pass at Cast", async () => {
  await each(async ({ reopen, press, run, setHidden }) => {
    await reopen(cluster.member().link);
    await press(en.start, "West Island Pilots", ...STEPS.slice(1, -1));
    await setHidden(true);
    await run((issuers) => {
      const ask = fetch.bind(window);
      const lags = (url: string) => issuers.some((issuer) => url.startsWith(`${issuer}/ready`));
      Object.assign(window, {
        fetch: (url: string, init: object) =>
          lags(url) ? Promise.resolve(Response.json({ turn: "go" })) : ask(url, init),
      });
    }, cluster.urls("issuer"));
  });
  const { claims } = await cluster.status();
  await cluster.change("withdraw", "board", "4");
  await cluster.spread(7);
  await each(async ({ press, says }) => {
    await press(en.toReview);
    await says("West Island Pilots", ".marked");
    await press(en.cast);
    await says("West Island Pilots", NEWS);
  });
  assert.equal((await cluster.status()).claims, claims);
});

test("a page that stops a Cast while it is hidden, and then locks, says that the ballot was not cast", async () => {
  const links = new Map<Reader, string>();
  await each(async (reader) => {
    const { link } = cluster.member();
    links.set(reader, link);
    await reader.reopen(link);
    await reader.press(...STEPS);
    await reader.find(en.cast);
    await reader.setHidden(true);
  });
  await cluster.change("correct", "audit", "--text", "The auditors may sell its ferry.");
  await cluster.spread(8);
  await each(async (reader) => {
    const { press, says, shows, run } = reader;
    await press(en.cast);
    await says("sell its ferry", NEWS);
    await run(() => {
      Object.defineProperty(document, "visibilityState", { value: "hidden" });
      document.dispatchEvent(new Event("visibilitychange"));
      const { Date } = window;
      const now = Date.now.bind(Date);
      Date.now = () => now() + 11_000;
    });
    await shows("notCastHere", "h1");
    await shows("leftStoppedText");
    await reader.reopen(links.get(reader) ?? "");
    await press(en.changedRead, ...STEPS, en.cast);
    await shows("savedText");
    await press(en.leave);
    await shows("leftVotedText");
  });
});

test("after the close, no screen invites a member to vote", async () => {
  await each(async ({ reopen, press }) => {
    await reopen(cluster.member().link);
    await press(...STEPS);
  });
  await cluster.next();
  await each(async ({ press, shows, lacks, setHidden }) => {
    await setHidden(false);
    await shows("closedText");
    await press(en.leave);
    await shows("leftClosedText");
    await press(en.startAgain);
    await shows("welcomeClosed");
    for (const words of [en.welcomeTitle, "Voting code"]) await lacks(words);
    await press(en.welcomeLookUp);
    await shows("codeFormat");
  });
});
