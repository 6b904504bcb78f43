import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { join, split, uint, utf8 } from "./bytes.ts";
import { generate } from "./lists.ts";
import type { Scalars } from "./scalars.ts";

/** The growing string of labelled fields from which every challenge is hashed (proofs.md). */
export class Transcript {
  private constructor(private readonly hash: ReturnType<typeof sha512.create>) {}

  static start(label: string, election: Uint8Array): Transcript {
    return new Transcript(sha512.create()).append(label, election);
  }

  /** Adds a field. Text goes in as UTF-8, and a number as a u64. */
  append(label: string, value: Uint8Array | string | number): this {
    const data = typeof value === "number" ? uint(8, value) : typeof value === "string" ? utf8(value) : value;
    for (const part of [utf8(label), data]) this.hash.update(uint(4, part.length)).update(part);
    return this;
  }

  copy(): Transcript {
    return new Transcript(this.hash.clone());
  }

  /** Adds an empty field, and returns the SHA-512 of everything so far. */
  digest(label: string): Uint8Array {
    return this.append(label, "").hash.clone().digest();
  }

  challenge(label: string, scalars: Scalars): bigint {
    return scalars.fromWide(this.digest(label));
  }
}

/** Returns block `index` of the sequence that a digest stands for. */
export function expand(digest: Uint8Array, index: number): Uint8Array {
  return sha512(join([digest, uint(8, index)]));
}

/** Returns Weight(digest, 1) … Weight(digest, count). */
export function weights(digest: Uint8Array, count: number): bigint[] {
  const stream = join(generate(Math.ceil(count / 4), (index) => expand(digest, index)));
  return split(stream.subarray(0, 16 * count), 16).map((part) => bytesToNumberLE(part));
}
