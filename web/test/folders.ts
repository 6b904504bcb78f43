/** Parties who each give the guides' commands in a folder of their own. */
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

export const BACKUP = ["--backup", "key.backup", "--passphrase-file", "../passphrase"];

export const freeAddress = async () => `127.0.0.1:${await freePort()}`;

export class Folders<Party extends string> {
  readonly dir = mkdtempSync(join(tmpdir(), "hustings-parties-"));
  private readonly running: { kill: () => boolean; exited: Promise<unknown> }[] = [];

  constructor(parties: readonly Party[]) {
    for (const party of parties) mkdirSync(join(this.dir, party));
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
      /** Ends it as a crash would. */
      kill: () => child.kill("SIGKILL"),
      /** Waits for it to end by itself, which must be a success. */
      async ends() {
        await until(`${party}'s ${args.slice(0, 2).join(" ")} to end`, () => Promise.resolve(child.exitCode !== null));
        assert.equal(child.exitCode, 0, said);
      },
      type: (line: string) => child.stdin.write(`${line}\n`),
      /** Waits for some words, and returns them. */
      says: (words: RegExp) =>
        until(`${party} to say ${words.source}`, () => {
          assert.equal(child.exitCode, null, said);
          return Promise.resolve(words.exec(said)?.[0]);
        }),
    };
  }

  async stop(): Promise<void> {
    for (const { kill } of this.running) kill();
    await Promise.all(this.running.map(({ exited }) => exited));
    rmSync(this.dir, { recursive: true });
  }
}
