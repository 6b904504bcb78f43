/** Says that operators have gone on from a log that may have lacked saved ballots. Each item is a proved entry of the log. */
import type { Board } from "../client/board.ts";
import { parseEntry, type Entry } from "../protocol/entry.ts";
import { Notice } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { useWatch } from "../ui/watch.ts";

const KINDS = ["replica-risk", "issuer-risk"] as const;
const PAUSE_MS = 60_000;

export function Risks({ board, final }: { board: Board; final: boolean }) {
  const { t, time } = useText();
  const read = (all: Uint8Array[]) =>
    all.map((raw) => parseEntry(board.election, raw) as Entry<(typeof KINDS)[number]>);
  const { value: risks = [] } = useWatch(
    async (signal) => (board.election.rules.loggedRisks ? board.entries(KINDS, read, signal) : []),
    () => PAUSE_MS,
    [final],
  );
  const times = risks.filter(({ cause }) => cause !== "stated").map(({ at }) => time(at));
  if (times.length === 0) return risks.length > 0 ? <Notice tone="info">{t("riskStatedText")}</Notice> : null;
  return (
    <Notice tone="warn" title={t("riskTitle")}>
      {t("riskText", { time: [...new Set(times)].join("; ") })}
    </Notice>
  );
}
