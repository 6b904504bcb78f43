/** The two files that a member can keep. */
import type { Proved } from "../client/board.ts";
import { fingerprint } from "../client/encryption.ts";
import { labelled, receiptFile } from "../client/receipt.ts";
import { spell } from "../protocol/code.ts";
import type { Election } from "../protocol/manifest.ts";
import { download } from "../ui/parts.tsx";
import type { Text } from "../ui/text.tsx";

/** The name has part of the wallet's `tag`, so that one member's file never replaces another's. */
export function saveRecoveryCode({ t, dir, wording }: Text, tag: string, code: string): void {
  const lines = [
    wording({}).text,
    t("recoveryNoReceipt"),
    labelled(t("recoveryCode"), code, dir === "rtl"),
    t("recoveryText"),
    "",
  ];
  download(`${t("recoveryFile")} ${tag.slice(0, 6)}.txt`, lines.join("\n"));
}

export function saveReceipt({ t, dir, wording }: Text, { id }: Election, ballot: Proved<"ballot">, date: string): void {
  const facts = { title: wording({}).text, election: spell(id), ballot: fingerprint(ballot.entry.ciphertext), date };
  download(`receipt-${spell(id).slice(0, 9)}.txt`, receiptFile(facts, t, dir === "rtl", ballot.text));
}
