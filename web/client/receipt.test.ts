import assert from "node:assert/strict";
import { test } from "node:test";
import { RECEIPT_WORDS } from "../locale/receipt.ts";
import { utf8 } from "../protocol/bytes.ts";
import { verifyReceipt } from "../protocol/checkpoint.ts";
import { loadElection } from "../protocol/manifest.ts";
import { findReceipt } from "../protocol/receipt.ts";
import { readVectors } from "../protocol/testing.ts";
import { isAsSaved, receiptFile } from "./receipt.ts";

const { manifest, receipts } = readVectors("v2/record") as { manifest: string; receipts: { good: string } };
const [proof, signed] = [receipts.good, loadElection(utf8(manifest))];
const { index } = verifyReceipt(signed, proof);
const [title, election, ballot] = ["Annual meeting", "AAAA-AAAA-AAAA-AAAA", "BBBB-BBBB-BBBB-BBBB"];

/** Checks a text as the page does. It throws unless the proof in it is good. */
function isGenuine(given: string) {
  const text = findReceipt(given);
  const facts = { titles: ["Junta anual", title], election, ballot };
  return isAsSaved(given, { text, receipt: verifyReceipt(signed, text) }, facts);
}

const { en, es, ar } = RECEIPT_WORDS;
const saved = receiptFile({ title, election, ballot }, (key) => en[key], false, proof);
const entry = `Your ballot is saved, as entry ${index} of the public record. The text below proves it, and does not show your vote.`;
const commands = `${title}\nElection fingerprint: ${election}\nBallot fingerprint: ${ballot}\n${entry}\n\n${proof}`;

test("every file that this release or the last saves is genuine", () => {
  for (const text of [
    proof,
    saved,
    commands,
    saved.replaceAll(" reference:", " fingerprint:"),
    `${title}\nHuella de la elección: ${election}\nHuella de la papeleta: ${ballot}\n\n${es.savedTitle}\n${es.receiptHelp}\n\n${proof}`,
    receiptFile({ title, election, ballot, date: "2027-01-31" }, (key) => ar[key], true, proof),
    `\n${saved.replaceAll("\n", "\r\n")}\n`,
    receiptFile({ title: "Junta anual", election, ballot }, (key) => ar[key], true, proof),
    `${title}\nبصمة الانتخابات: ${election}\n\n${ar.savedTitle}\n${ar.receiptHelp}\n\n${proof}`,
    `${title}\nElection fingerprint: ${election}\n${entry}\n\n${proof}`,
  ]) {
    assert.ok(isGenuine(text), text);
  }
});

test("a receipt whose words are rearranged, punctuated or added to is not called genuine", () => {
  for (const text of [
    saved.replace(ballot, election).replace(election, ballot),
    `:::: ::: :::\n:    : : : :\n${saved}`,
    `>>>> >>> >>>\n>    > > > >\n${saved}`,
    commands.replace(`entry ${index}`, `entry \u202e${index}\u202c`),
    saved.replace(title, title.replace(/./g, "$&  \n")),
    saved.replace(`${title}\n`, ""),
    `${en.savedTitle}\n${saved}`,
    commands.replace(entry, `Date: You voted on 2027-01-31\n${entry}`),
    `${saved}You voted for Ice Plant`,
    `${saved}— witness-9 YouVotedForIcePlant${"A".repeat(83)}==\n`,
  ]) {
    assert.ok(!isGenuine(text), text);
  }
});
