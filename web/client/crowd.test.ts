/** No front can shorten a member's pause with words that a threshold of the issuers did not give for that member. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import { hex, join, uint, utf8 } from "../protocol/bytes.ts";
import { at, generate } from "../protocol/lists.ts";
import { loadElection } from "../protocol/manifest.ts";
import { readVectors, type LogVectors } from "../protocol/testing.ts";
import { isCrowded } from "./crowd.ts";

const loaded = loadElection(utf8((readVectors("v7/closing") as LogVectors).manifest));
const keys = generate(5, () => ed25519.keygen());
const issuer = keys.map(({ publicKey }) => ({ ...at(loaded.cards.issuer, 0), signing_key: hex(publicKey) }));
const SLOT = 0x0100;

function word(index: number, named = [7, SLOT], signer = index, id = loaded.id): Uint8Array {
  const slots = join(generate(16, (i) => uint(4, named[i] ?? 2 ** 32 - 1)));
  const signature = ed25519.sign(join([utf8("hustings/v7/crowd\0"), id, slots]), at(keys, signer).secretKey);
  return join([uint(1, index), slots, signature]);
}

function judge(words: Uint8Array[], issuer_threshold = 3): boolean {
  const election = {
    ...loaded,
    cards: { ...loaded.cards, issuer },
    manifest: { ...loaded.manifest, issuer_threshold },
  };
  return isCrowded(election, SLOT, Buffer.from(join(words)).toString("base64"));
}

test("a class is crowded only on the word of a threshold of the issuers", () => {
  assert.ok(judge([word(4), word(0), word(2)]));
  for (const [fault, third] of Object.entries({
    missing: new Uint8Array(),
    repeated: word(0),
    "for other slots": word(2, [7, 8]),
    "across two slots": word(2, [1, 0]),
    "by another issuer": word(2, undefined, 0),
    "by no issuer": word(9, undefined, 2),
    "for another election": word(2, undefined, 2, new Uint8Array(32)),
    "cut short": word(2).subarray(0, 100),
  })) {
    assert.ok(!judge([word(4), word(0), third]), fault);
  }
  assert.ok(!judge([word(0)], 1), "one group's word");
  for (const junk of [null, "", "?"]) assert.ok(!isCrowded(loaded, SLOT, junk));
});
