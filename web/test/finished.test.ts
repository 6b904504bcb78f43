/** A club's standing server stops an election's nodes after the result. Members' links must still let them check. */
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { device, launch, shows } from "./browser.ts";
import { day } from "./club.ts";
import { PROGRAM } from "./cluster.ts";
import { freePort, until } from "./engines.ts";

const ELECTION = `version = 6
title = "Harbour Club"
opens = "${day(0)}"
closes = "${day(3)}"
closes_by_hand = true
grace = "0s"

[[contest]]
id = "rules"
rule = "motion"
title = "That we meet in May"
`;

const dir = mkdtempSync(join(tmpdir(), "hustings-standing-"));
mkdirSync(join(dir, "backup"));
writeFileSync(join(dir, "election.toml"), ELECTION);
writeFileSync(join(dir, "members.csv"), "id,name\na,Ann\nb,Bo\n");
const url = `http://127.0.0.1:${await freePort()}`;
const flags = ["--public", url, "--peer-listen", `127.0.0.1:${await freePort()}`, "--backup", "backup"];
const env = { ...process.env, XDG_STATE_HOME: join(dir, "state") };
const server = spawn(PROGRAM, ["club", "desk", "members.csv", ...flags], { cwd: dir, env, stdio: "ignore" });
const exited = once(server, "exit");
const browser = await launch();
after(async () => {
  server.kill("SIGINT");
  await Promise.all([browser.close(), exited]);
  rmSync(dir, { recursive: true });
});

const run = async (folder: string, ...args: string[]) =>
  (await promisify(execFile)(PROGRAM, [...args, "--yes"], { cwd: join(dir, folder), env })).stdout.trim();

test("a member's link checks a receipt after the election's nodes have stopped", async () => {
  await until("the club", async () => (await fetch(`${url}/calls`).catch(() => undefined))?.ok === true);
  const call = await run("", "call", "club");
  const nodes = join(dir, "elections", call.slice(call.lastIndexOf("/") + 1));
  const letters = join(nodes, "registrar", "letters");
  const printed = () => (existsSync(letters) ? readdirSync(letters).filter((name) => name.endsWith(".html")) : []);
  await until("the letters", () => Promise.resolve(printed().length > 0));
  await run(join("elections", call.slice(6), "registrar"), "roll", "export", "--again", "--out", join(dir, "codes"));
  const rows = readFileSync(join(dir, "codes", "codes-0001.csv"), "utf8");
  const [link = "", host = ""] = /(http\S+?)\/#[^\s,"]+/.exec(rows) ?? [];
  const manifest = join(dir, call, "manifest.json");
  const own = /c=([\w-]+)/.exec(link)?.[1] ?? "";
  const vote = ["vote", "--gap", "0s", "--dir", "wallet", "--manifest", manifest, "--board", host, "--json"];
  const { receipt } = JSON.parse(await run("", ...vote, "--code", own, "--mark", "rules=for")) as { receipt: string };
  await run(call, "officer", "stop");
  await until("the nodes to stop", () => Promise.resolve(!existsSync(join(nodes, "board"))));

  const page = await (await device(browser)).open(link);
  await page.getByText("That we meet in May").first().waitFor();
  await page.locator("input[type=file]").first().setInputFiles(join(dir, receipt));
  await shows(page, "receiptOnBoard");
});
