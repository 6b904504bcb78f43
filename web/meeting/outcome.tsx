/** The screens that say what has become of a member's vote in a round. */
import { useMemo } from "preact/hooks";
import type { Saved } from "../client/voter.ts";
import { Action, Busy, Disclosure, Notice } from "../ui/parts.tsx";
import { ReceiptFacts } from "../ui/receipt.tsx";
import { useText } from "../ui/text.tsx";
import { useElapsed } from "../ui/watch.ts";
import { CheckCodeOffer } from "../vote/checkcode.tsx";
import { saveReceipt } from "../vote/keepsakes.ts";
import { dateOf, WORDS } from "../vote/saved.tsx";
import { Message } from "../vote/screen.tsx";
import { cause } from "../vote/stopped.tsx";
import type { Vote } from "./vote.ts";
import { Titles } from "./words.tsx";

/** A cast that takes this long has stalled. */
const STALL_MS = 4000;

const MESSAGES = {
  casting: { tone: "info", icon: "ballot", title: "castingTitle", text: "roundSending" },
  doubt: { tone: "warn", icon: "clock", title: "roundDoubtTitle", text: "roundDoubtText" },
  saved: { tone: "good", title: "savedTitle", text: "roundSaved" },
  late: { tone: "bad", icon: "clock", title: "roundLateTitle", text: "lateText" },
  missed: { tone: "info", icon: "clock", title: "closedTitle", text: "closedText" },
  void: { tone: "warn", title: "roundVoidTitle", text: "roundVoidText" },
  others: { tone: "info", title: "roundOthersTitle", text: "roundOthersText" },
  taken: { tone: "warn", title: "roundTakenTitle", text: "roundTakenText" },
  earlier: { tone: "info", title: "roundEarlierTitle", text: "roundEarlierText" },
} as const;

function messageOf({ outcome, saved, error }: Vote) {
  if (outcome === "saved" && saved && ["other", "older", "unknown"].includes(saved.which))
    return { ...MESSAGES.saved, ...WORDS[saved.which] };
  if (outcome in MESSAGES) return MESSAGES[outcome as keyof typeof MESSAGES];
  const why = cause(error);
  return { tone: "bad", title: `${why}Title`, text: `${why}Text` } as const;
}

/** The ways to keep a receipt, and to check the ballot that it is for. */
export function Keepsakes({ vote: { voter, checkCode }, saved: { ballot } }: { vote: Vote; saved: Saved }) {
  const text = useText();
  const date = useMemo(() => dateOf(voter.tag), []);
  return (
    <>
      <p class="muted">{text.t("receiptHelp")}</p>
      <ReceiptFacts board={voter.board} ballot={ballot} />
      <div class="actions">
        <Action label="downloadReceipt" onClick={() => saveReceipt(text, voter.election, ballot, date)} />
      </div>
      {checkCode && <CheckCodeOffer board={voter.board} code={checkCode} />}
    </>
  );
}

function Sending() {
  const { t } = useText();
  const stalled = useElapsed(STALL_MS);
  return (
    <>
      <p class="busy">{t("castingSend")}</p>
      <div role="status">
        {stalled && <Notice tone="warn">{t(navigator.onLine ? "castingStalled" : "castingOffline")}</Notice>}
      </div>
    </>
  );
}

export function Outcome({ vote, onNewCode }: { vote: Vote; onNewCode: () => void }) {
  const { t, list } = useText();
  const { outcome, round, saved, error } = vote;
  const needsCode = outcome === "taken" || (outcome === "stopped" && ["oldCode", "notOnRoll"].includes(cause(error)));
  const mayRetry = outcome === "stopped" && !vote.isSettled;
  return (
    <Message {...messageOf(vote)}>
      {outcome === "casting" && vote.voter.overtaken && <Notice tone="warn">{t("castingOther")}</Notice>}
      <section class={outcome === "saved" ? "card receipt" : "card"}>
        <div>
          <p class="eyebrow">{t("roundNumber", { n: round.number })}</p>
          <h2>
            <Titles election={round.election} />
          </h2>
        </div>
        {round.omitted.length > 0 && <p class="muted">{t("omitted", { names: list(round.omitted) })}</p>}
        {outcome === "casting" && <Sending />}
        {outcome === "doubt" && <Busy label="receiptAsking" />}
        {outcome === "saved" && saved && (
          <Disclosure title="yourReceipt">
            <Keepsakes vote={vote} saved={saved} />
          </Disclosure>
        )}
        {(needsCode || mayRetry) && (
          <div class="actions">
            {needsCode && <Action label="newCode" onClick={onNewCode} />}
            {mayRetry && <Action label="tryAgain" onClick={() => vote.retry()} />}
          </div>
        )}
      </section>
    </Message>
  );
}
