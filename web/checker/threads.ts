/** Node's threads, for the command line. */
import { availableParallelism } from "node:os";
import { once } from "node:events";
import { fileURLToPath } from "node:url";
import { Worker } from "node:worker_threads";
import { build } from "esbuild";
import { generate } from "../protocol/lists.ts";
import type { Thread } from "./workers.ts";

/** More threads than this would spend longer starting than working. */
const MOST_THREADS = 16;

const PROGRAM = `
import { parentPort } from "node:worker_threads";
import { doJob } from "./workers.ts";
parentPort.on("message", (job) => parentPort.postMessage(doJob(job)));`;

/** Runs `work` with a thread for each core, and ends them afterwards. */
export async function withThreads<T>(work: (threads: Thread[]) => Promise<T>): Promise<T> {
  // One bundle starts far sooner than TypeScript that each thread compiles for itself.
  const stdin = { contents: PROGRAM, resolveDir: fileURLToPath(new URL(".", import.meta.url)) };
  const { outputFiles } = await build({ stdin, bundle: true, platform: "node", write: false });
  const source = outputFiles.map(({ text }) => text).join("");
  const count = Math.min(availableParallelism(), MOST_THREADS);
  const workers = generate(count, () => new Worker(source, { eval: true, execArgv: [] }));
  const threads = workers.map((worker): Thread => async (job) => {
    worker.postMessage(job);
    return ((await once(worker, "message")) as unknown[])[0];
  });
  try {
    return await work(threads);
  } finally {
    await Promise.all(workers.map((worker) => worker.terminate()));
  }
}
