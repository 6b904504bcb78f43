/** The wait for the receipt, and the only screen that says a ballot is saved. */
import type { Board } from "../client/board.ts";
import type { Saved } from "../client/voter.ts";
import { spell } from "../protocol/code.ts";
import { Busy, Code, download, Fact, Heading, Notice } from "../ui/parts.tsx";
import { ReceiptFacts } from "../ui/receipt.tsx";
import { usePageLink } from "../ui/site.tsx";
import { useText } from "../ui/text.tsx";
import { Action, Message, Steps } from "./screen.tsx";

export function Casting() {
  const { t } = useText();
  return (
    <div class="stack narrow">
      <Steps current="stepReceipt" />
      <Heading>{t("castingTitle")}</Heading>
      <div class="card">
        <Busy label="castingText" />
      </div>
      <Notice tone="info">{t("castingSafe")}</Notice>
    </div>
  );
}

const WORDS = {
  this: { title: "savedTitle", text: "savedText" },
  earlier: { title: "earlierTitle", text: "earlierText" },
  other: { title: "earlierTitle", text: "otherText" },
} as const;

export function SavedScreen({ board, saved, onForget }: { board: Board; saved: Saved; onForget: () => void }) {
  const { t } = useText();
  const { ballot, which } = saved;
  return (
    <Message tone="good" {...WORDS[which]}>
      <section class="card receipt">
        <h2>{t("yourReceipt")}</h2>
        <ReceiptFacts board={board} ballot={ballot} />
        <div class="print-only">
          <dl class="facts">
            <Fact label="fingerprint" wide>
              <Code>{spell(board.election.id)}</Code>
            </Fact>
            <Fact label="receiptText" wide>
              <pre dir="ltr">{ballot.text}</pre>
            </Fact>
          </dl>
        </div>
        <p class="muted">{t("receiptHelp")}</p>
        <div class="actions">
          <Action label="downloadReceipt" primary onClick={() => download("receipt.txt", ballot.text)} />
          <Action label="print" onClick={() => print()} />
        </div>
      </section>
      <section class="card screen-only">
        <h2>{t("forgetTitle")}</h2>
        <p>{t("forgetText")}</p>
        <div class="actions">
          <Action label="forget" onClick={onForget} />
        </div>
      </section>
      <a class="link screen-only" href={usePageLink(board, "/board")}>
        {t("seeResult")}
      </a>
    </Message>
  );
}
