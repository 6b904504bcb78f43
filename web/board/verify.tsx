/** Says how to run the checker, and runs the second one in the browser. */
import { useState } from "preact/hooks";
import type { Report } from "../checker/report.ts";
import type { Board } from "../client/board.ts";
import { hex } from "../protocol/bytes.ts";
import { generate } from "../protocol/lists.ts";
import { Bar, Disclosure, Notice } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { useTask } from "../ui/watch.ts";
import type { Agreement } from "./agreement.ts";
import { Panel } from "./panel.tsx";
import type { News, Order } from "./worker.ts";

/** The bundle of worker.ts, which the build puts here. */
declare const WORKER_SOURCE: string;

/** More workers than this would spend longer starting than working. */
const MOST_THREADS = 16;

/** Starts a check against the replicas, on every core. It ends with `signal`. */
function check(board: Board, signal: AbortSignal, hear: (news: News) => void): void {
  const source = URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" }));
  const over = new AbortController();
  signal.addEventListener("abort", () => over.abort());
  over.signal.addEventListener("abort", () => URL.revokeObjectURL(source));
  function tell(news: News) {
    if (!("progress" in news)) over.abort();
    hear(news);
  }
  function start(order: Order, ports: MessagePort[]) {
    const worker = new Worker(source);
    over.signal.addEventListener("abort", () => worker.terminate());
    worker.onmessage = (event: MessageEvent<News>) => tell(event.data);
    worker.onerror = (event) => tell({ error: event.message });
    worker.postMessage(order, ports);
  }
  const channels = generate(Math.min(navigator.hardwareConcurrency, MOST_THREADS), () => new MessageChannel());
  for (const { port2 } of channels) start({}, [port2]);
  const ports = channels.map(({ port1 }) => port1);
  start({ check: { urls: [...board.urls("board").values()], election: hex(board.election.id) } }, ports);
}

const STEPS = ["download", "log", "shuffles", "decryptions", "count"];

const BEGUN: News = { progress: { step: "download", done: 0, total: 1 } };

/** The page's one check of the record. It has no `news` until it is started, or after it is stopped. */
export interface Checking {
  readonly news?: News;
  readonly start: () => void;
  readonly stop: () => void;
}

export function useChecking(board: Board): Checking {
  const [run, setRun] = useState<object>();
  const [news, setNews] = useState<News>();
  useTask(
    async (signal) => {
      setNews(run && BEGUN);
      if (run) await Promise.resolve().then(() => check(board, signal, setNews));
    },
    (error) => setNews({ error: String(error) }),
    [run],
  );
  return { news, start: () => setRun({}), stop: () => setRun(undefined) };
}

/** Says how far a check has come, or what it has found. */
export function Finding({ news }: { news: News }) {
  const { t } = useText();
  if ("progress" in news) {
    const { step, done, total } = news.progress;
    return (
      <div class="stack tight">
        <p class="busy">{t("verifyRunning")}</p>
        <Bar share={(STEPS.indexOf(step) + done / Math.max(1, total)) / STEPS.length} />
      </div>
    );
  }
  const { verdict, result, failure, error, paired = [] }: Partial<Report> = "report" in news ? news.report : news;
  if (result?.on_paper) {
    return (
      <>
        <Notice tone="good">{t("verifyOnline", { n: result.ballots - result.on_paper })}</Notice>
        <Notice tone="warn">{t("verifyNotPaper", { n: result.on_paper })}</Notice>
      </>
    );
  }
  if (result && paired.length === 0) return <Notice tone="good">{t("verifyGood", { n: result.ballots })}</Notice>;
  if (result) {
    return (
      <Notice tone="warn" title={t("verifyPaired", { n: result.ballots })}>
        <Disclosure title="verifyDetails">
          {paired.map(({ party, box, list }) => (
            <p key={`${party} ${box}`}>
              {t(list === "false" ? "verifyListFalse" : "verifyListMissing", { party, box })}
            </p>
          ))}
        </Disclosure>
      </Notice>
    );
  }
  return (
    <Notice
      tone={verdict === "wrong" ? "bad" : "warn"}
      title={t(verdict === "wrong" ? "verifyBad" : "verifyUnfinished")}
    >
      <p>{t(verdict === "wrong" ? "verifyBadText" : "verifyUnfinishedText")}</p>
      <Disclosure title="verifyDetails">
        <bdi lang="en">{failure ? `${failure.check}, ${failure.party}: ${failure.message}` : error}</bdi>
      </Disclosure>
    </Notice>
  );
}

interface VerifyProps {
  board: Board;
  final: boolean;
  agreement?: Agreement;
  checking: Checking;
}

export function Verify({ board, final, agreement, checking: { news, start, stop } }: VerifyProps) {
  const { t } = useText();
  const running = !!news && "progress" in news;
  // The command names those that answer here, so that it still works if one of them fails next.
  const all = [...board.urls("board")];
  const answering = all.filter(([replica]) => agreement?.replicas.has(replica));
  const replicas = (answering.length > 0 ? answering : all).map(([, url]) => url).join(" ");
  return (
    <Panel title={t("verifyTitle")}>
      <p>{t("verifyHelp")}</p>
      <pre dir="ltr">{`hustings verify ${replicas}${final ? "" : " --follow"} --election ${hex(board.election.id)}`}</pre>
      <p class="muted">{t("verifyHereHelp")}</p>
      {final && (
        <div class="actions">
          <button class="button primary" onClick={running ? stop : start}>
            {t(running ? "verifyStop" : "verifyHere")}
          </button>
        </div>
      )}
      <div role="status" class="stack tight">
        {news && <Finding news={news} />}
      </div>
    </Panel>
  );
}
