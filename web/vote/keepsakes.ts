/** The two files that a member keeps. */
import type { Proved } from "../client/board.ts";
import { fingerprint } from "../client/encryption.ts";
import { spell } from "../protocol/code.ts";
import type { Election } from "../protocol/manifest.ts";
import { download } from "../ui/parts.tsx";
import type { Key, Text } from "../ui/text.tsx";

/** After a label that runs right to left, a code's first digits would go to its far end without a left-to-right mark. */
const labelled = ({ t, dir }: Text, label: Key, code: string) => `${t(label)}: ${dir === "rtl" ? "\u200e" : ""}${code}`;

export function saveRecoveryCode(text: Text, code: string): void {
  const lines = [text.wording({}).text, labelled(text, "recoveryCode", code), text.t("recoveryText"), ""];
  download("recovery-code.txt", lines.join("\n"));
}

export function saveReceipt(text: Text, { id }: Election, ballot: Proved<"ballot">): void {
  const lines = [
    text.wording({}).text,
    labelled(text, "fingerprint", spell(id)),
    labelled(text, "ballotFingerprint", fingerprint(ballot.entry.ciphertext)),
    "",
    text.t("savedTitle"),
    text.t("receiptHelp"),
    "",
    ballot.text,
  ];
  download(`receipt-${spell(id).slice(0, 9)}.txt`, lines.join("\n"));
}
