import { bytesToNumberBE, numberToBytesBE } from "@noble/curves/utils.js";
import { demand } from "./failure.ts";
import { generate } from "./lists.ts";

export { equalBytes } from "@noble/curves/utils.js";
export { bytesToHex as hex, hexToBytes as fromHex } from "@noble/hashes/utils.js";

export function utf8(text: string): Uint8Array {
  return new TextEncoder().encode(text);
}

/** Decodes UTF-8, keeping any byte-order mark. Invalid bytes become U+FFFD, which no format allows. */
export function fromUtf8(bytes: Uint8Array): string {
  return new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);
}

/** Joins byte strings, however many. */
export function join(parts: readonly Uint8Array[]): Uint8Array {
  const joined = new Uint8Array(parts.reduce((length, part) => length + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    joined.set(part, offset);
    offset += part.length;
  }
  return joined;
}

/** Cuts bytes into views of `size` bytes, of which the last may be shorter. */
export function split(bytes: Uint8Array, size: number): Uint8Array[] {
  return generate(Math.ceil(bytes.length / size), (i) => bytes.subarray(i * size, (i + 1) * size));
}

/** Encodes an unsigned integer in `size` big-endian bytes. */
export function uint(size: number, value: number): Uint8Array {
  return numberToBytesBE(value, size);
}

/** Decodes canonical base 64 with padding, and nothing else. */
export function fromBase64(text: string): Uint8Array | undefined {
  try {
    const binary = atob(text);
    return btoa(binary) === text ? Uint8Array.from(binary, (character) => character.charCodeAt(0)) : undefined;
  } catch {
    return undefined;
  }
}

/** Reads fields from the front of a byte string, and fails `check` if they do not fit it. */
export class Cursor {
  offset = 0;

  constructor(
    private readonly bytes: Uint8Array,
    private readonly check: string,
  ) {}

  get left(): number {
    return this.bytes.length - this.offset;
  }

  get done(): boolean {
    return this.offset === this.bytes.length;
  }

  take(size: number): Uint8Array {
    demand(this.offset + size <= this.bytes.length, this.check, "the bytes are cut short");
    this.offset += size;
    return this.bytes.subarray(this.offset - size, this.offset);
  }

  /** Reads a big-endian integer of at most 6 bytes. */
  uint(size: number): number {
    return Number(bytesToNumberBE(this.take(size)));
  }

  /** Reads a u16 length, and then that many bytes. */
  sized(): Uint8Array {
    return this.take(this.uint(2));
  }

  end(): void {
    demand(this.done, this.check, "bytes follow the last field");
  }
}
