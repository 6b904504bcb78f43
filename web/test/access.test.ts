/** All that members and clerks read beside the voting page, in all three engines: axe-core finds nothing, and nothing overflows. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, test } from "node:test";
import { en } from "../locale/board/texts.ts";
import { at } from "../protocol/lists.ts";
import { day, startClub } from "./club.ts";
import { startDesk } from "./desk.ts";
import { audit, violations } from "./inspect.ts";
import { startMail } from "./mail.ts";
import { startReaders, type Reader } from "./reader.ts";

const ELECTION = `version = 5
title = "Harbour Club"
language = "en"
opens = "${day(0)}"
closes = "${day(3)}"
closes_by_hand = true
grace = "2s"

[translations]
de = { "Harbour Club" = "Hafengenossenschaftsverein" }
ar = { "Harbour Club" = "نادي الميناء" }

[paper]
return_address = "The Scrutineer"

[[resend]]

[[contest]]
id = "chair"
rule = "scottish-stv"
title = "Chair"
seats = 1
candidate = [{ name = "Alder" }, { name = "Birch" }, { name = "Cedar" }]
`;

const MEMBERS = "id,name,address,language\n1,Ann,1 Quay,en\n2,Bernd,2 Quay,de\n12-0417,هدى,3 Quay,ar\n";

const smtp = await startMail();
const [club, { each, quit }] = await Promise.all([
  startClub({ "election.toml": ELECTION, "members.csv": MEMBERS }, smtp.flags),
  startReaders(),
]);
await club.says("Letters to print");
const desk = await startDesk(club.path(""), "--keys", "keys/registrar");
after(async () => {
  await Promise.all([quit(), desk.stop()]);
  await club.stop();
  smtp.stop();
});

/** Shows one of the club's files in each engine. */
async function openFile(name: string): Promise<void> {
  const page = readFileSync(club.path(name));
  const server = createServer((_, response) => response.writeHead(200, { "Content-Type": "text/html" }).end(page));
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  await each(({ reopen }) => reopen(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`));
  server.close().closeAllConnections();
}

const unfoldAll = ({ run }: Reader) =>
  run(() => document.querySelectorAll("details").forEach((each) => each.setAttribute("open", "")));

test("the letters and ballot papers", async () => {
  await openFile(`letters/${at(readdirSync(club.path("letters")), 0)}`);
  await each(async (reader) => {
    await audit(reader, "letters");
    await reader.waitFor("a member's number to keep its order in Arabic", () => {
      const text = document.querySelector("[lang=ar] .personal")?.firstChild as Text;
      const [first = 0, second = 0] = ["12", "0417"].map((digits) => {
        const range = new Range();
        range.setStart(text, text.data.indexOf(digits));
        range.setEnd(text, range.startOffset + digits.length);
        return range.getBoundingClientRect().left;
      });
      return first < second;
    });
  });
});

test("the form for a lost code", () =>
  each(async (reader) => {
    await reader.reopen(club.url);
    const link = await reader.waitFor(
      "the link",
      () => [...document.links].find((each) => each.textContent.includes("Lost your code"))?.href,
    );
    for (const language of ["de", "ar"]) {
      await reader.follow(link.replace("l=en", `l=${language}`));
      await reader.waitFor(language, (language) => !!document.querySelector(`[lang=${language}] #member`), language);
      await audit(reader, `the form in ${language}`);
    }
  }));

test("the help desk", async () => {
  const password = (await club.roll("desk", "add", "Pat")).stdout.trim();
  await each(async (reader) => {
    await reader.reopen(`${desk.url}/?find=quay`);
    await audit(reader, "signing in");
    await reader.fill("Your password, from the registrar", password);
    await reader.press("Sign in");
    await reader.says("Letter written");
    await audit(reader, "a search");
    await reader.follow(`${desk.url}/member?id=1`);
    await reader.says("History");
    await audit(reader, "a member");
  });
});

test("the results page, before and after the count", async () => {
  await each(async (reader) => {
    await reader.reopen(`${club.url}/board`);
    await reader.shows("replicaAgrees");
    await reader.shows("canVote");
    await audit(reader, "an open poll");
  });
  await club.vote("1", "--mark", "chair=1");
  await club.vote("2", "--mark", "chair=2");
  await club.officer("stop");
  await club.says("waits for the paper ballots");
  await club.paper("mark", "--out", "envelopes.csv");
  await club.officer("papers", "--none");
  await each(async (reader) => {
    await reader.says(en.allStages);
    await unfoldAll(reader);
    for (const language of ["de", "ar"]) {
      await reader.speak(language);
      await reader.waitFor(language, (language) => document.documentElement.lang === language, language);
      await audit(reader, `the result in ${language}`);
    }
  });
});

test("the exported page", async () => {
  await club.says("Ctrl-C");
  await openFile("record/index.html");
  await each(async (reader) => {
    await unfoldAll(reader);
    await audit(reader, "the exported page");
  });
});

test("axe-core finds a planted fault in each engine", () =>
  each(async (reader) => {
    await reader.run(() => document.querySelector("h1")?.style.setProperty("color", "#ddd"));
    assert.match((await violations(reader)).join(), /^color-contrast: <bdi>Harbour Club/);
  }));
