/** An officer and three parties, who each give the guide's commands in a folder of their own. */
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { PATIENCE_MS } from "./browser.ts";
import { PROGRAM } from "./cluster.ts";
import { freePort, until } from "./engines.ts";

export const REGISTRARS = ["Society", "Scrutineer"] as const;
const PARTIES = [...REGISTRARS, "Outsider"] as const;
type Party = (typeof PARTIES)[number] | "officer";

const BACKUP = ["--backup", "key.backup", "--passphrase-file", "../passphrase"];

export const freeAddress = async () => `127.0.0.1:${await freePort()}`;

export class Three {
  readonly dir = mkdtempSync(join(tmpdir(), "hustings-three-"));
  private readonly running: { kill: () => boolean; exited: Promise<unknown> }[] = [];

  constructor() {
    for (const party of ["officer", ...PARTIES]) mkdirSync(join(this.dir, party));
    this.write("passphrase", "correct horse battery staple");
    process.once("exit", () => this.running.forEach(({ kill }) => kill()));
  }

  read(path: string): string {
    return readFileSync(join(this.dir, path), "utf8");
  }

  write(path: string, text: string): void {
    writeFileSync(join(this.dir, path), text);
  }

  run(party: Party, ...args: string[]) {
    return promisify(execFile)(PROGRAM, [...args, "--yes"], { cwd: join(this.dir, party), timeout: 2 * PATIENCE_MS });
  }

  /** Starts a command that goes on until `stop`. */
  start(party: Party, args: readonly string[], env = {}) {
    const child = spawn(PROGRAM, [...args, "--yes"], { cwd: join(this.dir, party), env: { ...process.env, ...env } });
    this.running.push({ kill: () => child.kill(), exited: once(child, "exit") });
    let said = "";
    for (const stream of [child.stdout, child.stderr]) stream.on("data", (text) => (said += String(text)));
    return {
      type: (line: string) => child.stdin.write(`${line}\n`),
      /** Waits for some words, and returns them. */
      says: (words: RegExp) =>
        until(`${party} to say ${words.source}`, () => {
          assert.equal(child.exitCode, null, said);
          return Promise.resolve(words.exec(said)?.[0]);
        }),
    };
  }

  /** Goes from officer/election.toml and members.csv to a published roll, and returns the fingerprint and a replica's URL. */
  async setUp() {
    const officer = this.start("officer", ["officer", "setup", "--address", await freeAddress(), ...BACKUP]);
    await officer.says(/groups\.txt/);
    const joins = await Promise.all(PARTIES.map((party) => this.join(party)));
    const fingerprint = await officer.says(/(?<=Fingerprint )\S{39}/);
    for (const joining of joins) joining.type(fingerprint);
    for (const joining of joins) await joining.says(/These nodes are set up/);
    for (const joining of joins.slice(0, REGISTRARS.length))
      await joining.says(/are set up.*Members to add.*has this registrar's keys/s);
    const { nodes } = JSON.parse(this.read("officer/network.json")) as { nodes: { "board:1": { public: string } } };
    return { fingerprint, replica: nodes["board:1"].public };
  }

  async stop(): Promise<void> {
    for (const { kill } of this.running) kill();
    await Promise.all(this.running.map(({ exited }) => exited));
    rmSync(this.dir, { recursive: true });
  }

  /** The parties share one host here, so each role is given its own ports. */
  private async join(party: Party) {
    const invitation = RegExp(`(?<=${party}\n  ).*`).exec(this.read("officer/setup/groups.txt"))?.[0] ?? "";
    const flags =
      party === "Outsider" ? ["--public", `intake=http://${await freeAddress()}`] : ["--members", "../members.csv"];
    for (const role of ["board", "issuer"]) flags.push("--public", `${role}=http://${await freeAddress()}`);
    for (const role of ["board", "mixer"]) flags.push("--peer", `${role}=${await freeAddress()}`);
    return this.start(party, ["join", invitation, ...BACKUP, ...flags]);
  }
}
