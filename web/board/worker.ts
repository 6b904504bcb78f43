/** Runs the second checker off the page's thread. */
import { checkRecord } from "../checker/check.ts";
import type { Progress, Report } from "../checker/report.ts";
import { httpSource } from "../checker/http.ts";

export interface Order {
  readonly url: string;
  /** The election's identity, in hexadecimal. */
  readonly election: string;
}

export type News = { readonly progress: Progress } | { readonly report: Report } | { readonly error: string };

const tell = (news: News) => postMessage(news);

addEventListener("message", ({ data: { url, election } }: MessageEvent<Order>) => {
  checkRecord(httpSource(url), { election, onProgress: (progress) => tell({ progress }) }).then(
    (report) => tell({ report }),
    (error: unknown) => tell({ error: String(error) }),
  );
});
