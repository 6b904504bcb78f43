/** The processes of one browser. */
import { spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, readFileSync, statfsSync } from "node:fs";
import { rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Readable } from "node:stream";

/**
 * A new Firefox waits for the disk some 700 times, and holds up its pages meanwhile. The nodes of the other tests keep
 * that disk busy, so a browser's folders are in memory if there is room.
 */
function scratch(): string {
  const { bavail = 0, bsize = 0 } = existsSync("/dev/shm") ? statfsSync("/dev/shm") : {};
  return bavail * bsize > 2 ** 32 ? "/dev/shm" : tmpdir();
}

/** Returns what some work on a process gives, or nothing if the process has ended. */
function unlessGone<T>(work: () => T): T | undefined {
  try {
    return work();
  } catch (error) {
    if (["ENOENT", "ESRCH"].includes((error as NodeJS.ErrnoException).code ?? "")) return undefined;
    throw error;
  }
}

const about = (pid: number, file: string) => unlessGone(() => readFileSync(`/proc/${pid}/${file}`, "utf8")) ?? "";

/** Returns some processes and all that they have started. */
function family(roots: number[]): number[] {
  const all = (unlessGone(() => readdirSync("/proc")) ?? []).map(Number).filter(Boolean);
  const parents = new Map(all.map((pid) => [pid, Number(/.*\) \w (\d+)/.exec(about(pid, "stat"))?.[1])]));
  const from = (pid: number): number[] => [pid, ...all.filter((other) => parents.get(other) === pid).flatMap(from)];
  return roots.flatMap(from);
}

export function signal(pids: readonly number[], name: NodeJS.Signals): void {
  for (const pid of pids) unlessGone(() => process.kill(pid, name));
}

export class Programs {
  private readonly started: { child: ChildProcess; home: string; exited: Promise<unknown> }[] = [];
  /** The end of what they have complained of. */
  private said = "";

  /** Starts a program with a home folder of its own, and returns its output. */
  run(path: string, args: (home: string) => string[], env: object = {}): Readable {
    const home = mkdtempSync(join(scratch(), "hustings-browser-"));
    const child = spawn(path, args(home), {
      env: { PATH: process.env.PATH, HOME: home, LANG: "en_GB.UTF-8", ...env },
      stdio: ["ignore", "pipe", "pipe"],
    });
    child.stderr.on("data", (text) => (this.said = (this.said + String(text)).slice(-4000)));
    if (this.started.length === 0) process.once("exit", this.kill);
    this.started.push({ child, home, exited: once(child, "exit") });
    return child.stdout.resume();
  }

  /** Says what each process is doing, and what they last complained of. */
  describe(): string {
    const line = (pid: number) => `${about(pid, "stat").replace(/(\) \w).*/s, "$1")} ${about(pid, "wchan")}`;
    return [...this.processes().map(line), this.said].join("\n");
  }

  /** Returns the processes in which Firefox or WebKit runs pages. */
  pages(): number[] {
    return this.processes().filter((pid) => /WebKitWebProcess|-isForBrowser|\0tab\0/.test(about(pid, "cmdline")));
  }

  /** Ends every process, and removes their folders. */
  async stop(): Promise<void> {
    process.off("exit", this.kill);
    this.kill();
    for (const { home, exited } of this.started.splice(0)) {
      await exited;
      await rm(home, { recursive: true, force: true, maxRetries: 10 });
    }
  }

  private processes(): number[] {
    const running = this.started.filter(({ child }) => child.exitCode === null && child.signalCode === null);
    return family(running.flatMap(({ child }) => child.pid ?? []));
  }

  private readonly kill = () => signal(this.processes(), "SIGKILL");
}
