/** Shows a ballot's receipt, and checks one that the reader brings. */
import { useState } from "preact/hooks";
import { prove, type Board, type Proved } from "../client/board.ts";
import { fingerprint } from "../client/encryption.ts";
import { MAX_RECEIPT_SIZE } from "../client/nodes.ts";
import { Busy, Code, Fact, FileForm, Notice, useTask } from "./parts.tsx";
import { useText } from "./text.tsx";

export function ReceiptFacts({ board, ballot: { entry, receipt } }: { board: Board; ballot: Proved<"ballot"> }) {
  const { t, number } = useText();
  return (
    <dl class="facts">
      <Fact label="ballotFingerprint" wide>
        <Code>{fingerprint(entry.ciphertext)}</Code>
      </Fact>
      <Fact label="entry">{number(receipt.index)}</Fact>
      <Fact label="signedBy">
        {t("signedByValue", { n: receipt.signers.length, total: board.election.cards.board.length })}
      </Fact>
    </dl>
  );
}

function Genuine({ board, ballot }: { board: Board; ballot: Proved<"ballot"> }) {
  const { t } = useText();
  const [held, setHeld] = useState<boolean>();
  useTask(
    async (signal) => {
      setHeld(undefined);
      await board.confirm(ballot, signal);
      setHeld(true);
    },
    () => setHeld(false),
    [ballot],
  );
  return (
    <div class="stack">
      <Notice tone={held === false ? "warn" : "good"} title={t("receiptGood")}>
        {held === undefined ? <Busy label="receiptAsking" /> : t(held ? "receiptOnBoard" : "receiptNotOnBoard")}
      </Notice>
      <ReceiptFacts board={board} ballot={ballot} />
    </div>
  );
}

export function ReceiptCheck({ board }: { board: Board }) {
  const { t } = useText();
  const [ballot, setBallot] = useState<Proved<"ballot"> | "bad">();
  function check(text: string) {
    try {
      // Pasting and mailing change the line ends, and the space around the text.
      setBallot(prove(board.election, "ballot", `${text.replaceAll("\r\n", "\n").trim()}\n`));
    } catch {
      setBallot("bad");
    }
  }
  return (
    <>
      <p class="muted">{t("receiptHelp")}</p>
      <FileForm limit={MAX_RECEIPT_SIZE} onText={check} />
      <div role="status">
        {ballot === "bad" ? (
          <Notice tone="bad">{t("receiptBad")}</Notice>
        ) : (
          ballot && <Genuine board={board} ballot={ballot} />
        )}
      </div>
    </>
  );
}
