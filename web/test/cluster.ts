/** A real cluster for a test file, run by test/cluster/main.go from the program that `make build` made. */
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import type { Status } from "../board/status.ts";
import { until } from "./engines.ts";

export const PROGRAM = fileURLToPath(new URL("../../bin/hustings", import.meta.url));

export async function hustings(...args: string[]): Promise<string> {
  return (await promisify(execFile)(PROGRAM, args)).stdout;
}

interface Venue {
  election: string;
  nodes: Record<string, { public?: string; peer?: string }>;
  codes: string[][];
}

export interface Member {
  readonly codes: readonly string[];
  readonly link: string;
}

export interface Traced {
  readonly step: number;
  readonly method: string;
  readonly url: string;
}

export type Cluster = Awaited<ReturnType<typeof startCluster>>;

/** Starts an election whose keys and roll are on their way, and whose poll opens at the first `next`. */
export async function startCluster(...flags: string[]) {
  const dir = mkdtempSync(join(tmpdir(), "hustings-web-"));
  const child = spawn("go", ["run", "./cluster", ...flags, PROGRAM, dir], {
    cwd: fileURLToPath(new URL(".", import.meta.url)),
    stdio: ["pipe", "pipe", "inherit"],
  });
  const exited = once(child, "exit");
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  async function answer<T = Venue>() {
    const line = await lines.next();
    assert.ok(!line.done, "the cluster stopped");
    return JSON.parse(line.value) as T;
  }
  function order<T = unknown>(line: string) {
    child.stdin.write(`${line}\n`);
    return answer<T>();
  }

  const { election, nodes, codes } = await answer();
  let untraced = codes.length;
  const url = (party: string) => nodes[party]?.public ?? assert.fail(`no node ${party}`);
  /** Runs a party's command with the keys that the rehearsal made for it. */
  const as = (party: string, ...args: string[]) => {
    const plan = (...path: string[]) => join(dir, "plan", ...path);
    const files = ["--manifest", plan("manifest"), "--network", plan("network.json")];
    return hustings(...args, ...files, "--keys", plan("keys", party), "--yes");
  };
  const page = `${url("issuer:1")}/#e=${election}`;
  return {
    dir,
    election,
    page,
    url,
    urls: (role = "") =>
      Object.keys(nodes)
        .filter((party) => party.startsWith(role))
        .map(url),
    /** The ports on which the nodes listen, for voters or for each other. */
    ports: Object.values(nodes).flatMap((node) => [node.public, node.peer].flatMap((at) => at?.match(/\d+$/) ?? [])),
    /** The flags with which a voter's command finds the election. */
    flags: ["--board", url("issuer:2"), "--election", election],
    /** Returns a member who has not been here before. */
    member(): Member {
      const own = codes.shift() ?? assert.fail("the roll is used up");
      return { codes: own, link: page + own.map((code) => `&c=${code}`).join("") };
    },
    /** Opens the poll, or closes it and waits for the verified result. */
    async next(meanwhile?: () => Promise<void>) {
      child.stdin.write("next\n");
      await meanwhile?.();
      await answer();
    },
    /** Votes on the command line, which stands for another device. */
    vote(codes: readonly string[], ...marks: string[]) {
      const given = [...codes.flatMap((code) => ["--code", code]), ...marks.flatMap((mark) => ["--mark", mark])];
      return hustings("vote", ...this.flags, ...given, "--dir", join(dir, codes.join()), "--gap", "0", "--yes");
    },
    officer: (...args: string[]) => as("officer-1", "officer", ...args, "--yes"),
    /** Makes a withdrawal or a correction, to which both registrars agree. */
    async change(...args: string[]) {
      for (const registrar of ["registrar-1", "registrar-2"]) await as(registrar, "roll", "agree", ...args, "--yes");
      await as("officer-1", "officer", ...args, "--yes");
    },
    /** The path at which a node lists the entries about the poll, if it has more than are known. */
    news: (known: number) =>
      `/entries?kind=open,extend,stop,last-call,close,withdraw,correct,amend&known=${known}&election=${election}`,
    /** Waits until every replica and issuer has some number of entries about the poll. */
    async spread(count: number) {
      for (const url of [...this.urls("board"), ...this.urls("issuer")]) {
        const listed = async () => (await (await fetch(url + this.news(count - 1))).json()) as unknown[];
        await until("the news", async () => (await listed().catch(() => [])).length > 0);
      }
    },
    status: async () => (await (await fetch(`${url("board:1")}/status`)).json()) as Status,
    kill: (party: string) => order(`kill ${party}`),
    restart: (party: string) => order(`restart ${party}`),
    /** Does some work while every node of some roles is down. */
    async whileDown(roles: string[], work: () => Promise<void>) {
      const parties = Object.keys(nodes).filter((party) => roles.some((role) => party.startsWith(`${role}:`)));
      for (const party of parties) await order(`kill ${party}`);
      try {
        await work();
      } finally {
        for (const party of parties) await order(`restart ${party}`);
      }
    },
    /** Has a rehearsal's generated device vote for the last unused member, and returns its requests. */
    trace() {
      codes.pop();
      return order<Traced[]>(`trace ${--untraced}`);
    },
    async stop() {
      child.stdin.end();
      const [status] = (await exited) as [number];
      rmSync(dir, { recursive: true });
      assert.equal(status, 0, "the cluster failed");
    },
  };
}
