/** The only screen that says a ballot is saved. */
import { useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import type { Saved } from "../client/voter.ts";
import { spell } from "../protocol/code.ts";
import { Action, Code, Dialog, download, Fact } from "../ui/parts.tsx";
import { ReceiptFacts } from "../ui/receipt.tsx";
import { usePageLink } from "../ui/site.tsx";
import { useText } from "../ui/text.tsx";
import { Message } from "./screen.tsx";

const WORDS = {
  this: { title: "savedTitle", text: "savedText" },
  earlier: { title: "earlierTitle", text: "earlierText" },
  other: { title: "earlierTitle", text: "otherText" },
} as const;

export function SavedScreen({ board, saved, onForget }: { board: Board; saved: Saved; onForget: () => void }) {
  const { t, wording } = useText();
  const { ballot, which } = saved;
  const fingerprint = spell(board.election.id);
  const [downloaded, setDownloaded] = useState(false);
  const [asking, setAsking] = useState(false);
  function save() {
    const title = wording({}).text;
    const words = [title, `${t("fingerprint")}: ${fingerprint}`, "", t("savedTitle"), t("receiptHelp"), "", ""];
    download(`receipt-${fingerprint.slice(0, 9)}.txt`, words.join("\n") + ballot.text);
    setDownloaded(true);
    setAsking(false);
  }
  return (
    <Message tone="good" {...WORDS[which]}>
      <section class="card receipt">
        <h2>{t("yourReceipt")}</h2>
        <ReceiptFacts board={board} ballot={ballot} />
        <div class="print-only">
          <dl class="facts">
            <Fact label="fingerprint" wide>
              <Code>{fingerprint}</Code>
            </Fact>
            <Fact label="receiptText" wide>
              <pre dir="ltr">{ballot.text}</pre>
            </Fact>
          </dl>
        </div>
        <p class="muted">{t("receiptHelp")}</p>
        <div class="actions">
          <Action label="downloadReceipt" primary onClick={save} />
          <Action label="print" onClick={() => print()} />
        </div>
      </section>
      <section class="card screen-only">
        <h2>{t("forgetTitle")}</h2>
        <p>{t("forgetText")}</p>
        <div class="actions">
          <Action label="forget" onClick={() => (downloaded ? onForget() : setAsking(true))} />
        </div>
      </section>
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
      <a class="link screen-only" href={usePageLink(board, "/board")}>
        {t("seeResult")}
      </a>
    </Message>
  );
}
