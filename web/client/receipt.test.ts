import assert from "node:assert/strict";
import { en } from "../locale/en.ts";
import type { Receipt } from "../protocol/checkpoint.ts";
import { knownBug } from "../test/known.ts";
import { hasAddedWords, wordsAgree } from "./receipt.ts";

const [TITLE, ELECTION, BALLOT] = ["Annual meeting", "AAAA-AAAA-AAAA-AAAA", "BBBB-BBBB-BBBB-BBBB"];

knownBug("a receipt whose fingerprints are swapped gets a warning", "journal/rearranged-receipt.md", /genuine/, () => {
  const proof = { text: "proof", receipt: { index: 7, signers: [], witnesses: [] } as unknown as Receipt };
  const text = `${TITLE}\n${en.fingerprint}: ${BALLOT}\n${en.ballotFingerprint}: ${ELECTION}\n${proof.text}`;
  const fingerprints = [ELECTION, BALLOT];
  const warned = !wordsAgree(text, [TITLE], fingerprints) || hasAddedWords(text, proof, [TITLE, ...fingerprints]);
  return Promise.resolve().then(() => assert.ok(warned, "it is called genuine"));
});
