/** An election that is held as the officer's guide describes for a club, from an election file and a member list. */
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { hustings, PROGRAM } from "./cluster.ts";
import { freePort, until } from "./engines.ts";

const NOW = Date.now();

/** Returns the start of a day, counted from the one on which the test began, as an election file writes it. */
export const day = (offset: number) => `${new Date(NOW + offset * 86_400_000).toISOString().slice(0, 10)} 00:00 UTC`;

/**
 * `files` holds election.toml, members.csv and whatever else the election needs, by name, or puts them in a folder.
 * `front` has further flags.
 */
export async function startClub(
  files: Readonly<Record<string, string | Uint8Array>> | ((dir: string) => void),
  front: readonly string[] = [],
  at?: string,
) {
  const dir = mkdtempSync(join(tmpdir(), "hustings-club-"));
  if (typeof files === "function") files(dir);
  else for (const [name, content] of Object.entries(files)) writeFileSync(join(dir, name), content);
  const url = at ?? `http://127.0.0.1:${await freePort()}`;
  const args = ["club", "election.toml", "members.csv", "--public", url, "--backup", "backup", ...front];
  const env = { ...process.env, XDG_STATE_HOME: join(dir, "state") };
  let said = "";
  function start() {
    const child = spawn(PROGRAM, args, { cwd: dir, env });
    const kill = () => child.kill();
    process.once("exit", kill);
    child.once("exit", () => process.off("exit", kill));
    for (const stream of [child.stdout, child.stderr]) stream.on("data", (text) => (said += String(text)));
    return { child, exited: once(child, "exit") };
  }
  let running = start();
  const halt = () => (running.child.kill("SIGINT"), running.exited);
  const says = (words: string) =>
    until(`the club to say "${words}"`, () => {
      assert.equal(running.child.exitCode, null, said);
      return Promise.resolve(said.includes(words));
    });
  await says("Leave this running");

  const as =
    (party: "officer" | "registrar" | "chair", command: string) =>
    (...args: string[]) =>
      promisify(execFile)(PROGRAM, [command, ...args, "--yes", "--keys", `keys/${party}`], {
        cwd: join(dir, "club"),
      });
  const roll = as("registrar", "roll");
  return {
    url,
    says,
    path: (name: string) => join(dir, "club", name),
    officer: as("officer", "officer"),
    chair: as("chair", "chair"),
    paper: as("registrar", "paper"),
    roll,
    /** Returns the link in a member's letter. */
    async link(member: string): Promise<string> {
      const folder = join(dir, `letter-${member}`);
      await roll("export", "--member", member, "--out", folder);
      const rows = readdirSync(folder).map((name) => readFileSync(join(folder, name), "utf8"));
      return /http:[^,"\s]+/.exec(rows.join())?.[0] ?? assert.fail(`no link for ${member}`);
    },
    /** Votes on the command line, with the code in a member's letter. */
    async vote(member: string, ...flags: string[]): Promise<string> {
      const letter = new URLSearchParams(new URL(await this.link(member)).hash.slice(1));
      const given = ["--election", letter.get("e") ?? "", "--code", letter.get("c") ?? "", ...flags];
      return hustings("vote", "--board", url, ...given, "--dir", join(dir, `wallet-${member}`), "--gap", "0", "--yes");
    },
    async restart(whileStopped?: () => Promise<void>, ready = "Leave this running") {
      await halt();
      try {
        await whileStopped?.();
      } finally {
        said = "";
        running = start();
        await says(ready);
      }
    },
    /** Loses the journal and the backup, and goes on by the operator's word from the copy that `putBack` leaves in the club's place. */
    async restore(putBack: () => void) {
      await this.restart(async () => {
        putBack();
        for (const lost of ["state", "backup"]) rmSync(join(dir, lost), { recursive: true, force: true });
        const vouching = ["journal", "move", "local", "--store-is-gone", "--yes"];
        await promisify(execFile)(PROGRAM, vouching, { cwd: join(dir, "club"), env });
      });
    },
    /** Waits until a proved loss has ended the election. */
    async ends() {
      assert.deepEqual(await running.exited, [3, null], said);
    },
    async stop() {
      await halt();
      rmSync(dir, { recursive: true });
    },
  };
}
