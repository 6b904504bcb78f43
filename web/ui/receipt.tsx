/** Shows a ballot's receipt, and checks one that the reader brings. */
import { useState } from "preact/hooks";
import { prove, type Board, type Proved } from "../client/board.ts";
import { fingerprint } from "../client/encryption.ts";
import { MAX_RECEIPT_SIZE } from "../client/nodes.ts";
import { findReceipt } from "../client/receipt.ts";
import { equalBytes } from "../protocol/bytes.ts";
import { FileForm } from "./forms.tsx";
import { Busy, Code, Fact, Notice } from "./parts.tsx";
import { useText } from "./text.tsx";
import { useTask } from "./watch.ts";

export function ReceiptFacts({ board, ballot: { entry, receipt } }: { board: Board; ballot: Proved<"ballot"> }) {
  const { t, number } = useText();
  const witnesses = receipt.witnesses.length;
  return (
    <dl class="facts">
      <Fact label="ballotFingerprint" wide>
        <Code>{fingerprint(entry.ciphertext)}</Code>
      </Fact>
      <Fact label="entry">{number(receipt.index)}</Fact>
      <Fact label="signedBy">
        {t(witnesses > 0 ? "signedByWitnesses" : "signedByValue", {
          n: receipt.signers.length,
          total: board.election.cards.board.length,
          witnesses,
        })}
      </Fact>
    </dl>
  );
}

function Genuine({ board, ballot }: { board: Board; ballot: Proved<"ballot"> }) {
  const { t } = useText();
  const [answer, setAnswer] = useState<"receiptOnBoard" | "receiptNotOnBoard" | "receiptOffline">();
  useTask(
    async (signal) => {
      setAnswer(undefined);
      const now = (await board.ballot(ballot.entry.credential, signal))?.receipt;
      const same = now?.index === ballot.receipt.index && equalBytes(now.entry, ballot.receipt.entry);
      setAnswer(same ? "receiptOnBoard" : "receiptNotOnBoard");
    },
    () => setAnswer("receiptOffline"),
    [ballot],
  );
  return (
    <div class="stack">
      <Notice tone={answer === "receiptNotOnBoard" ? "warn" : "good"} title={t("receiptGood")}>
        {answer ? t(answer) : <Busy label="receiptAsking" />}
      </Notice>
      <ReceiptFacts board={board} ballot={ballot} />
    </div>
  );
}

export function ReceiptCheck({ board }: { board: Board }) {
  const { t } = useText();
  const [ballot, setBallot] = useState<Proved<"ballot"> | "bad">();
  function check(text?: string) {
    try {
      setBallot(text === undefined ? undefined : prove(board.election, "ballot", findReceipt(text)));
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
