/** The only screen that says a ballot is saved. */
import type { ComponentChildren } from "preact";
import { useMemo, useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { now } from "../client/clock.ts";
import { receiptNote } from "../client/memory.ts";
import type { Saved } from "../client/voter.ts";
import { spell } from "../protocol/code.ts";
import { Action, Code, Dialog, Disclosure, Fact } from "../ui/parts.tsx";
import { ReceiptFacts } from "../ui/receipt.tsx";
import { usePageLink } from "../ui/site.tsx";
import { useText } from "../ui/text.tsx";
import { saveReceipt } from "./keepsakes.ts";
import { Message } from "./screen.tsx";

export const WORDS = {
  this: { title: "savedTitle", text: "savedText" },
  same: { title: "savedTitle", text: "sameText" },
  earlier: { title: "earlierTitle", text: "earlierText" },
  other: { title: "earlierTitle", text: "otherText" },
  older: { title: "earlierTitle", text: "olderText" },
  unknown: { title: "earlierTitle", text: "unknownText" },
  doubt: { tone: "info", title: "receiptAsking", text: "slow" },
} as const;

/** Returns the day on which this browser first showed a wallet's receipt, in the reader's zone. */
export function dateOf(tag: string): string {
  const [noted] = receiptNote(tag).read();
  if (noted) return noted;
  const time = new Date(now());
  const today = new Date(time.getTime() - 60_000 * time.getTimezoneOffset()).toISOString().slice(0, 10);
  receiptNote(tag).write([today]);
  return today;
}

interface SavedProps {
  board: Board;
  /** That of the wallet which holds the receipt. */
  tag: string;
  saved: Saved;
  /** Whether a club, which may have lost the ballot, has not answered for it. */
  doubt?: boolean;
  onForget: () => void;
  /** The way to the check. */
  children: ComponentChildren;
}

export function SavedScreen({ board, tag, saved, doubt, onForget, children }: SavedProps) {
  const text = useText();
  const { t } = text;
  const { ballot, which } = saved;
  const date = useMemo(() => dateOf(tag), []);
  const [downloadedHere, setDownloadedHere] = useState(false);
  const downloaded = () => downloadedHere || receiptNote(tag).read().length > 1;
  const [asking, setAsking] = useState(false);
  function save() {
    saveReceipt(text, board.election, ballot, date);
    receiptNote(tag).write([date, "downloaded"]);
    setDownloadedHere(true);
    setAsking(false);
  }
  return (
    <Message tone="good" {...WORDS[doubt ? "doubt" : which]}>
      <section class="card receipt">
        <h2>{t("yourReceipt")}</h2>
        <dl class="facts">
          <Fact label="receiptDate">{text.time(Date.parse(date) / 1000, { dateStyle: "long", timeZone: "UTC" })}</Fact>
        </dl>
        <div class="print-only">
          <ReceiptFacts board={board} ballot={ballot} />
          <dl class="facts">
            <Fact label="fingerprint" wide>
              <Code>{spell(board.election.id)}</Code>
            </Fact>
          </dl>
        </div>
        {!doubt && <p class="muted">{t("receiptHelp")}</p>}
        <div class="actions">
          <Action label="downloadReceipt" primary onClick={save} />
          <Action label="print" onClick={() => print()} />
        </div>
        <div class="screen-only">
          <Disclosure title="technical">
            <ReceiptFacts board={board} ballot={ballot} />
          </Disclosure>
        </div>
      </section>
      <section class="print-only proof">
        <h2>{t("receiptText")}</h2>
        <pre dir="ltr">{ballot.text}</pre>
      </section>
      {children}
      <div class="actions screen-only">
        <Action label="forget" onClick={() => (downloaded() ? onForget() : setAsking(true))} />
      </div>
      {asking && (
        <Dialog
          title="forgetAskTitle"
          onClose={() => setAsking(false)}
          actions={
            <>
              <Action label="downloadReceipt" primary onClick={save} />
              <Action label="forgetAnyway" onClick={onForget} />
              <Action label="back" onClick={() => setAsking(false)} />
            </>
          }
        >
          <p>{t("forgetAskText")}</p>
        </Dialog>
      )}
      <a class="link screen-only" href={usePageLink(board, "/board")} target="_blank">
        {t("seeResult")}
      </a>
    </Message>
  );
}
