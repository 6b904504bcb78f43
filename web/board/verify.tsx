/** Says how to run the checker, and runs the second one in the browser. */
import { useLayoutEffect, useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { call, first, MAX_RECEIPT_SIZE } from "../client/nodes.ts";
import { hex } from "../protocol/bytes.ts";
import { Bar, Notice } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { useTask } from "../ui/watch.ts";
import { Panel } from "./panel.tsx";
import type { News, Order } from "./worker.ts";

/** The bundle of worker.ts, which the build puts here. */
declare const WORKER_SOURCE: string;

/** Starts a check against a replica that answers. It ends with `signal`. */
async function check(board: Board, signal: AbortSignal, hear: (news: News) => void): Promise<void> {
  const ask = (url: string, signal: AbortSignal) => call(`${url}/checkpoint`, MAX_RECEIPT_SIZE, signal).then(() => url);
  const url = await first({ urls: board.urls("board"), ask, belief: Infinity }, signal);
  const source = URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" }));
  const worker = new Worker(source);
  signal.addEventListener("abort", () => {
    worker.terminate();
    URL.revokeObjectURL(source);
  });
  worker.onmessage = (event: MessageEvent<News>) => hear(event.data);
  worker.onerror = (event) => hear({ error: event.message });
  worker.postMessage({ url, election: hex(board.election.id) } satisfies Order);
}

const STEPS = ["download", "log", "shuffles", "decryptions", "count"];

function Run({ board, onEnd }: { board: Board; onEnd: () => void }) {
  const { t } = useText();
  const [news, setNews] = useState<News>({ progress: { step: "download", done: 0, total: 1 } });
  useTask(
    (signal) => check(board, signal, setNews),
    () => setNews({ error: t("boardStale") }),
    [],
  );
  const running = "progress" in news;
  useLayoutEffect(() => {
    if (!running) onEnd();
  }, [running]);

  if (running) {
    const { step, done, total } = news.progress;
    return (
      <div class="stack tight">
        <p class="busy">{t("verifyRunning")}</p>
        <Bar share={(STEPS.indexOf(step) + done / Math.max(1, total)) / STEPS.length} />
      </div>
    );
  }
  if ("report" in news && news.report.verified && news.report.result) {
    return <Notice tone="good">{t("verifyGood", { n: news.report.result.ballots })}</Notice>;
  }
  const failure = "report" in news ? news.report.failure : undefined;
  return (
    <Notice tone="bad" title={t("verifyBad")}>
      <bdi lang="en">{"error" in news ? news.error : `${failure?.check}, ${failure?.party}: ${failure?.message}`}</bdi>
    </Notice>
  );
}

export function Verify({ board, final }: { board: Board; final: boolean }) {
  const { t } = useText();
  const [run, setRun] = useState<{ number: number; over: boolean }>();
  const running = run?.over === false;
  const [replica] = board.urls("board").values();
  return (
    <Panel title={t("verifyTitle")}>
      <p>{t("verifyHelp")}</p>
      <pre dir="ltr">{`hustings verify ${replica}${final ? "" : " --follow"} --election ${hex(board.election.id)}`}</pre>
      <p class="muted">{t("verifyHereHelp")}</p>
      {final && (
        <div class="actions">
          <button
            class="button primary"
            onClick={() => setRun(running ? undefined : { number: (run?.number ?? 0) + 1, over: false })}
          >
            {t(running ? "verifyStop" : "verifyHere")}
          </button>
        </div>
      )}
      <div role="status">
        {run && <Run key={run.number} board={board} onEnd={() => setRun({ ...run, over: true })} />}
      </div>
    </Panel>
  );
}
