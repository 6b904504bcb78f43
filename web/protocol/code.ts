/** Voting codes, and the spelling that they share with fingerprints and recovery codes (manifest.md). */
import { bytesToNumberBE, numberToBytesBE } from "@noble/curves/utils.js";
import { at, generate } from "./lists.ts";
import { rollId, type Election } from "./manifest.ts";
import { Transcript } from "./transcript.ts";

const ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
/** The number of bytes in a voting code, a recovery code or a fingerprint. */
const SIZE = 20;
const CHECKSUM_MODULUS = 65521n;

/** A mistake in what someone typed. */
export class SpellingError extends Error {
  constructor(
    readonly reason: "length" | "character" | "checksum",
    message: string,
  ) {
    super(message);
    this.name = "SpellingError";
  }
}

export interface Code {
  readonly slot: number;
  /** The registrar's index, from 0. */
  readonly registrar: number;
  readonly version: number;
  /** The index of the member's class. */
  readonly class: number;
  /** The code's secret key. */
  readonly secret: bigint;
}

/** Spells the first `size` bytes in groups of four characters. Of an election's identity, that is its fingerprint. */
export function spell(bytes: Uint8Array, size = SIZE): string {
  const value = bytesToNumberBE(bytes.subarray(0, size));
  const length = (8 * size) / 5;
  const characters = generate(length, (i) => ALPHABET[Number((value >> BigInt(5 * (length - 1 - i))) & 31n)]);
  return characters.join("").replace(/.{4}(?=.)/g, "$&-");
}

/** Drops spaces, punctuation and invisible marks, and turns an Arabic or Persian keyboard's digits into 0 to 9. */
export function plainCharacters(typed: string): string {
  return typed
    .normalize("NFKC")
    .replace(/[\p{White_Space}\p{Dash}\p{Cf}\p{P}]/gu, "")
    .replace(/[\u0660-\u0669\u06f0-\u06f9]/g, (digit) => String(digit.charCodeAt(0) % 16));
}

/** Reads `size` bytes as a person typed them, forgiving case, spaces, punctuation and look-alike characters. */
export function readSpelling(typed: string, size = SIZE): Uint8Array {
  const length = (8 * size) / 5;
  const characters = plainCharacters(typed)
    .toUpperCase()
    .replaceAll("O", "0")
    .replace(/[IL]/g, "1")
    .replaceAll("U", "V");
  if (/[^0-9A-Z]/.test(characters)) throw new SpellingError("character", "a code has only letters and digits");
  if (characters.length !== length) {
    throw new SpellingError("length", `a code has ${length} characters, and this has ${characters.length}`);
  }
  const value = Array.from(characters).reduce((sum, each) => 32n * sum + BigInt(ALPHABET.indexOf(each)), 0n);
  return numberToBytesBE(value, size);
}

/** Returns what a proof needs of a member's codes. It throws a RangeError unless there is one from each registrar. */
export function orderCodes({ cards }: Election, codes: readonly Code[]) {
  const ordered = [...codes].sort((a, b) => a.registrar - b.registrar);
  const [slot, own] = [ordered[0]?.slot ?? 0, ordered[0]?.class ?? 0];
  const complete = ordered.length === cards.registrar.length;
  if (!complete || ordered.some((code, i) => code.registrar !== i || code.slot !== slot || code.class !== own)) {
    throw new RangeError("a member needs one code from each registrar, all for one slot");
  }
  const versions = Uint8Array.from(ordered, (code) => code.version);
  return { slot, class: own, versions, secrets: ordered.map((code) => code.secret) };
}

const headOf = (code: Uint8Array) => Number(bytesToNumberBE(code.subarray(0, 5)));

/** Returns the slot that a code names. It needs no election, and so cannot tell a mistyped code. */
export const slotIn = (typed: string) => Math.floor(headOf(readSpelling(typed)) / 1024);

export function parseCode(election: Election, typed: string): Code {
  const { suite, classes, rules } = election;
  const id = rollId(election);
  const bytes = readSpelling(typed);
  const remainder = (bytesToNumberBE(bytes) - bytesToNumberBE(id.subarray(0, 2))) % CHECKSUM_MODULUS;
  const own = classes.length > 1 ? (256 * at(bytes, 5) + at(bytes, 6)) >> (16 - rules.classBits) : 0;
  if (remainder !== 0n || bytesToNumberBE(bytes.subarray(18)) >= CHECKSUM_MODULUS || own >= classes.length) {
    throw new SpellingError("checksum", "the code has a typing mistake, or is for another election");
  }
  const head = headOf(bytes);
  const secret = Transcript.start("hustings/v1/code", id)
    .append("code", bytes.subarray(0, 18))
    .challenge("secret", suite.group.scalars);
  return {
    slot: slotIn(typed),
    registrar: Math.floor(head / 128) % 8,
    version: head % 128,
    class: own,
    secret,
  };
}
