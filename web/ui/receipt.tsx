/** Shows a ballot's receipt, and checks one that the reader brings. */
import { useState } from "preact/hooks";
import { prove, type Board, type Proved } from "../client/board.ts";
import { fingerprint } from "../client/encryption.ts";
import { MAX_RECEIPT_SIZE, persist } from "../client/nodes.ts";
import type { Poll } from "../client/poll.ts";
import { isAsSaved, misprints } from "../client/receipt.ts";
import { equalBytes } from "../protocol/bytes.ts";
import { spell } from "../protocol/code.ts";
import { electionHas, NO_CONTEST } from "../protocol/entry.ts";
import { isClub } from "../protocol/hosts.ts";
import { findReceipt } from "../protocol/receipt.ts";
import { FileForm } from "./forms.tsx";
import { Busy, Code, Fact, Notice } from "./parts.tsx";
import { useText } from "./text.tsx";
import { useWatch } from "./watch.ts";
import { Wording } from "./wording.tsx";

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

const TONES = { receiptGood: "good", receiptCopy: "info", receiptAltered: "bad" } as const;

/** `text` is all that the reader gave, of which the signatures cover only `ballot`. */
function Signed({ board, poll, ballot, text }: { board: Board; poll?: Poll; ballot: Proved<"ballot">; text: string }) {
  const { t } = useText();
  const { id, manifest } = board.election;
  const titles = [
    manifest.title,
    ...Object.values(manifest.translations ?? {}).flatMap(
      (table) => new Map(Object.entries(table)).get(manifest.title) ?? [],
    ),
    ...(poll?.changes.corrections ?? []).filter(({ contest }) => contest === NO_CONTEST).map(({ text }) => text),
  ];
  const facts = { titles, election: spell(id), ballot: fingerprint(ballot.entry.ciphertext) };
  const inexact = misprints(text, facts) ? "receiptAltered" : "receiptCopy";
  const verdict = isAsSaved(text, ballot, facts) ? "receiptGood" : inexact;
  async function lookUp(signal: AbortSignal) {
    const now = (await board.ballot(ballot.entry.credential, signal))?.receipt;
    const same = now?.index === ballot.receipt.index && equalBytes(now.entry, ballot.receipt.entry);
    if (!same && electionHas(board.election, "restore"))
      persist((signal) => board.handIn(ballot.text, signal), new AbortController().signal).catch(console.warn);
    return same ? "receiptOnBoard" : "receiptNotOnBoard";
  }
  const { value, error } = useWatch(lookUp, () => undefined, [ballot]);
  const answer = error ? "receiptOffline" : value;
  const missing = answer === "receiptNotOnBoard" && verdict !== "receiptAltered";
  return (
    <div class="stack">
      <Notice tone={missing ? "warn" : TONES[verdict]} title={t(missing ? "receiptMissing" : verdict)}>
        <p>
          {t(`${verdict}Text`)} {verdict === "receiptGood" && t("receiptUndated")}
        </p>
        {answer ? t(answer) : <Busy label="receiptAsking" />}
        {missing && isClub(manifest) && <p>{t("receiptVoteAgain")}</p>}
      </Notice>
      <dl class="facts">
        <Fact label="receiptElection" wide>
          <Wording />
        </Fact>
        <Fact label="fingerprint" wide>
          <Code>{spell(id)}</Code>
        </Fact>
      </dl>
      <ReceiptFacts board={board} ballot={ballot} />
    </div>
  );
}

export function ReceiptCheck({ board, poll }: { board: Board; poll?: Poll }) {
  const { t } = useText();
  const [given, setGiven] = useState<{ ballot: Proved<"ballot">; text: string } | "bad">();
  function check(text?: string) {
    try {
      setGiven(text === undefined ? undefined : { ballot: prove(board.election, "ballot", findReceipt(text)), text });
    } catch {
      setGiven("bad");
    }
  }
  return (
    <>
      <p class="muted">{t("receiptHelp")}</p>
      <FileForm limit={MAX_RECEIPT_SIZE} onText={check} />
      <div role="status">
        {given === "bad" ? (
          <Notice tone="bad">{t("receiptBad")}</Notice>
        ) : (
          given && <Signed board={board} poll={poll} {...given} />
        )}
      </div>
    </>
  );
}
