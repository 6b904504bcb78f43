/** Runs the second checker off the page's thread. One worker leads the check, and the others do its arithmetic. */
import { checkRecord } from "../checker/check.ts";
import { httpSource } from "../checker/http.ts";
import type { Progress, Report } from "../checker/report.ts";
import { doJob, type Job, type Thread } from "../checker/workers.ts";

/** A worker's first message. The leader gets a port to each other worker, and each of those the other end. */
export interface Order {
  /** The leader's: the replicas' URLs, and the election's identity in hexadecimal. */
  readonly check?: { readonly urls: readonly string[]; readonly election: string };
}

export type News = { readonly progress: Progress } | { readonly report: Report } | { readonly error: string };

const tell = (news: News) => postMessage(news);

function threadAt(port: MessagePort): Thread {
  return (job) =>
    new Promise((resolve) => {
      port.onmessage = ({ data }) => resolve(data);
      port.postMessage(job);
    });
}

addEventListener("message", ({ data: { check }, ports }: MessageEvent<Order>) => {
  if (!check) {
    for (const port of ports) port.onmessage = ({ data }: MessageEvent<Job>) => port.postMessage(doJob(data));
    return;
  }
  const options = { election: check.election, threads: ports.map(threadAt) };
  checkRecord(check.urls.map(httpSource), { ...options, onProgress: (progress) => tell({ progress }) }).then(
    (report) => tell({ report }),
    (error: unknown) => tell({ error: String(error) }),
  );
});
