/** Runs a registrar's help desk. */
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { PROGRAM } from "./cluster.ts";
import { until } from "./engines.ts";

export async function startDesk(cwd: string, ...flags: string[]) {
  const desk = spawn(PROGRAM, ["roll", "desk", "--listen", "127.0.0.1:0", ...flags], { cwd });
  process.once("exit", () => desk.kill());
  const exited = once(desk, "exit");
  let said = "";
  desk.stderr.on("data", (text) => (said += String(text)));
  await until("the desk", () => Promise.resolve(said.includes("Give each clerk") || desk.exitCode !== null));
  return {
    url: /http:\S+\d/.exec(said)?.[0] ?? assert.fail(said),
    async stop() {
      desk.kill("SIGINT");
      await exited;
    },
  };
}
