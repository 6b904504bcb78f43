import assert from "node:assert/strict";
import { test } from "node:test";
import { fromHex, hex } from "./bytes.ts";
import { blind, credentialMessage, isShare, unblind } from "./credential.ts";
import { embed, encrypt, extract, reveal } from "./elgamal.ts";
import { decodeProper, encodeAll } from "./group.ts";
import { at } from "./lists.ts";
import { prove, verifyProof } from "./schnorr.ts";
import { suites, type SuiteName } from "./suite.ts";
import { points, readVectors, scalar, verdict } from "./testing.ts";
import { Transcript } from "./transcript.ts";

const groups = readVectors("groups") as {
  scalars: { valid: string[]; invalid: string[]; wide: { input: string; scalar: string }[] };
  groups: Record<
    string,
    {
      multiples: string[];
      invalid: string[];
      uniform: { input: string; element: string }[];
      embed: { payload: string; element: string }[];
    }
  >;
};

test("groups.json: scalars", () => {
  const { group } = suites.production;
  const { scalars } = group;
  for (const text of groups.scalars.valid) assert.equal(hex(scalars.encode(scalar(group, text))), text);
  for (const text of groups.scalars.invalid) assert.equal(scalars.decode(fromHex(text)), undefined);
  for (const v of groups.scalars.wide) assert.equal(scalars.fromWide(fromHex(v.input)), scalar(group, v.scalar));
});

for (const [name, vectors] of Object.entries(groups.groups)) {
  test(`groups.json: ${name}`, () => {
    const suite = name === "ristretto255" ? suites.production : suites["test-small"];
    const { group } = suite;
    vectors.multiples.forEach((text, k) => {
      assert.equal(hex(group.sum([[BigInt(k), group.base]]).toBytes()), text);
      assert.equal(hex(encodeAll(points(group, text))), text);
    });
    for (const text of vectors.invalid) assert.equal(group.decode(fromHex(text)), undefined, text);
    for (const v of vectors.uniform) assert.equal(hex(suite.fromUniform(fromHex(v.input)).toBytes()), v.element);
    for (const v of vectors.embed) {
      const element = embed(group, fromHex(v.payload));
      assert.equal(hex(element.toBytes()), v.element);
      assert.deepEqual(extract(element.toBytes()), fromHex(v.payload));
    }
    assert.equal(extract(group.zero.toBytes()), undefined);
  });
}

test("proofs.json", () => {
  const v = readVectors("proofs") as Record<
    "election" | "label" | "field" | "data" | "digest" | "challenge",
    string
  > & {
    secrets: string[];
    proofs: Record<"name" | "publics" | "proof" | "verdict", string>[];
    encryption: Record<"key" | "message" | "r" | "ciphertext", string>;
  };
  const { group } = suites.production;
  const context = Transcript.start(v.label, fromHex(v.election)).append(v.field, fromHex(v.data));
  const copy = context.copy();
  assert.equal(hex(copy.digest("first")), v.digest);
  assert.equal(copy.challenge("second", group.scalars), scalar(group, v.challenge));

  const secrets = v.secrets.map((text) => scalar(group, text));
  assert.equal(hex(prove(group, context, secrets)), at(v.proofs, 0).proof);
  for (const p of v.proofs) {
    const found = verdict(() => verifyProof(group, context, fromHex(p.publics), fromHex(p.proof)));
    assert.equal(found, p.verdict, p.name);
  }

  const [key, r] = [points(group, v.encryption.key), scalar(group, v.encryption.r)];
  const ciphertext = encrypt(group, key, points(group, v.encryption.message), r);
  assert.equal(hex(encodeAll(ciphertext)), v.encryption.ciphertext);
  assert.equal(hex(encodeAll(reveal(group, key, ciphertext, r) ?? [])), v.encryption.message);
  assert.equal(reveal(group, key, ciphertext, r + 1n), undefined);
});

type CredentialVectors = { suite: SuiteName } & Record<"public_shares" | "shares", string[]> &
  Record<"election" | "joint_key" | "message" | "blinding_secret" | "factor" | "blinded" | "signature", string> &
  Record<"bad_points" | "bad_signatures" | "bad_first_shares", { why: string; value: string }[]>;

for (const v of readVectors("credentials") as CredentialVectors[]) {
  test(`credentials.json: signing on ${v.suite}`, () => {
    const suite = suites[v.suite];
    const election = { id: fromHex(v.election), suite };
    const key = at(points(suite.g2, v.joint_key), 0);
    const blinding = blind(election, fromHex(v.message), fromHex(v.blinding_secret));
    assert.equal(blinding.factor, scalar(suite.g1, v.factor));
    assert.equal(hex(blinding.blinded), v.blinded);

    const share = (index: number) => fromHex(at(v.shares, index));
    const combine = (...indexes: number[]) =>
      unblind(election, blinding, new Map(indexes.map((index) => [index, share(index)])), key);
    assert.deepEqual(combine(0, 1, 2), fromHex(v.signature));
    assert.deepEqual(combine(4, 1, 3), fromHex(v.signature));
    assert.equal(combine(0, 1), undefined);
    assert.ok(isShare(election, blinding, share(1), fromHex(at(v.public_shares, 1))));
    for (const { why, value } of v.bad_first_shares) {
      assert.ok(!isShare(election, blinding, fromHex(value), fromHex(at(v.public_shares, 0))), why);
    }

    for (const { why, value } of v.bad_points) assert.equal(decodeProper(suite.g1, fromHex(value)), undefined, why);
    const message = credentialMessage(election, fromHex(v.message));
    for (const { why, value } of v.bad_signatures) {
      assert.ok(!suite.pairs(at(points(suite.g1, value), 0), message, key), why);
    }
  });
}
