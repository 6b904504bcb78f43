/** Gives the page's parsers changed copies of what members paste, and of what servers answer. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { verifyAddresses, type AddressBook } from "../protocol/addresses.ts";
import { fromUtf8, hex, join, uint, utf8 } from "../protocol/bytes.ts";
import { verifyReceipt } from "../protocol/checkpoint.ts";
import { SpellingError } from "../protocol/code.ts";
import { at } from "../protocol/lists.ts";
import { loadElection } from "../protocol/manifest.ts";
import { findReceipt } from "../protocol/receipt.ts";
import { mutations, readVectors, verdict, type LogVectors } from "../protocol/testing.ts";
import { parseCheckCode, spellCheckCode } from "./check.ts";
import { publicFragment, readIdentity, readLink, readUrl } from "./link.ts";
import { isAsSaved } from "./receipt.ts";
import { parseRecoveryCode, recoveryCode } from "./secret.ts";
import { readStart } from "./start.ts";

const log = readVectors("v2/log") as LogVectors;
const election = loadElection(utf8(log.manifest));

/** Quotes a text as a mail program would. */
const quoted = (text: string) => `Ann wrote:\r\n${text.replace(/.{1,60}/g, "> $&\r\n")}\r\nBe careful`;

test("fuzz: no link leaves its codes in the address bar, or names a board that is no web address", () => {
  const code = at(log.codes, 0).typed;
  const valid = `https://vote.example/#e=${log.fingerprint}&c=${code}&b=https%3A%2F%2Fb.example%2Fa&b=c.example:8&l=zh-TW&s=417&k=0`;
  for (const [bytes] of mutations([utf8(valid), utf8(`e=${log.election}`)], 1000)) {
    const link = readLink(fromUtf8(bytes));
    const left = readLink(publicFragment(link));
    assert.deepEqual([left.codes, left.check, left.election], [[], undefined, link.election]);
    for (const board of link.boards) assert.match(readUrl(board) ?? "https://none", /^https?:\/\/[^\s?#]+$/);
    try {
      assert.ok(readIdentity(link.election).length <= 2 * bytes.length);
    } catch (error) {
      if (!(error instanceof SpellingError)) throw error;
    }
  }
});

test("fuzz: a changed check code is the same code, or none", () => {
  const code = { seed: Uint8Array.from({ length: 18 }, (_, i) => 7 * i), index: 2 ** 32 - 1 };
  const text = spellCheckCode(election, code);
  assert.deepEqual(parseCheckCode(election, text.toLowerCase()), code);
  for (const [bytes] of mutations([utf8(text)], 300)) {
    try {
      assert.deepEqual(parseCheckCode(election, fromUtf8(bytes)), code);
    } catch (error) {
      if (!(error instanceof SpellingError)) throw error;
    }
  }
});

test("fuzz: a changed printout proves the same ballot, or nothing", () => {
  const { manifest, receipts } = readVectors("v2/record") as { manifest: string; receipts: { good: string } };
  const election = loadElection(utf8(manifest));
  const proved = (text: string) => {
    const { index, entry } = verifyReceipt(election, findReceipt(text));
    return [index, hex(entry)];
  };
  const [saved, want] = [`Orchard\n${log.fingerprint}\n\n${receipts.good}`, proved(receipts.good)];
  assert.deepEqual(proved(quoted(saved)), want);
  const proof = { text: receipts.good, receipt: verifyReceipt(election, receipts.good) };
  const facts = { titles: ["Another title"], election: log.fingerprint, ballot: log.fingerprint };
  for (const [bytes] of mutations([utf8(saved), utf8(quoted(saved))], 50)) {
    const text = fromUtf8(bytes);
    verdict(() => assert.deepEqual(proved(text), want, text));
    if (text.includes(log.fingerprint)) assert.ok(!isAsSaved(text, proof, facts), text);
  }
});

test("fuzz: a changed address book is refused, or gives the same addresses", () => {
  const read = (text: string) => {
    const { nodes } = JSON.parse(text) as { nodes: AddressBook };
    verifyAddresses(election, nodes);
    return ["board:1", "issuer:1", "intake:1"].map((party) => nodes[party]?.public);
  };
  const want = read(log.network ?? "");
  for (const [bytes] of mutations([utf8(log.network ?? "")], 100)) {
    let found = want;
    try {
      found = read(fromUtf8(bytes));
    } catch {
      // The page takes any error here as a refusal.
    }
    assert.deepEqual(found, want);
  }
});

test("fuzz: a changed recovery code is the same code, or none", () => {
  const secret = Uint8Array.from({ length: 18 }, (_, i) => 11 * i);
  const text = recoveryCode(election, secret);
  assert.deepEqual(parseRecoveryCode(election, text), secret);
  for (const [bytes] of mutations([utf8(text)], 300)) {
    try {
      assert.deepEqual(parseRecoveryCode(election, fromUtf8(bytes)), secret);
    } catch (error) {
      if (!(error instanceof SpellingError)) throw error;
    }
  }
});

test("fuzz: a changed start is refused, or is cut where its lengths say", async (t) => {
  const framed = (parts: (Uint8Array | undefined)[]) =>
    join(parts.flatMap((part = utf8("")) => [uint(4, part.length), part]));
  let body = framed(["manifest", "", "keys", "poll", '{"0":3}'].map(utf8));
  const server = t.mock.method(globalThis, "fetch", () => Promise.resolve(new Response(body.slice())));
  const read = () => readStart("https://front.example", {}, new AbortController().signal).catch(() => undefined);
  assert.deepEqual((await read())?.fewBallots, { 0: 3 });
  for ([body] of mutations([body], 300)) {
    const start = await read();
    if (start) assert.ok(hex(body).startsWith(hex(framed([start.manifest, start.network, start.keys, start.poll]))));
    server.mock.resetCalls();
  }
});
