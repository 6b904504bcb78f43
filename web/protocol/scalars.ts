import { invert, mod } from "@noble/curves/abstract/modular.js";
import { bytesToNumberBE, bytesToNumberLE, numberToBytesBE, numberToBytesLE } from "@noble/curves/utils.js";
import { randomBytes } from "@noble/hashes/utils.js";

/** The integers modulo a group's order, and their 32-byte encoding. */
export class Scalars {
  constructor(
    readonly order: bigint,
    private readonly endian: "little" | "big",
  ) {}

  reduce(value: bigint): bigint {
    return mod(value, this.order);
  }

  invert(value: bigint): bigint {
    return invert(this.reduce(value), this.order);
  }

  encode(value: bigint): Uint8Array {
    return (this.endian === "little" ? numberToBytesLE : numberToBytesBE)(value, 32);
  }

  /** Returns undefined for anything but a scalar's one encoding (GRP-1). */
  decode(bytes: Uint8Array): bigint | undefined {
    if (bytes.length !== 32) return undefined;
    const value = this.read(bytes);
    return value < this.order ? value : undefined;
  }

  /** Reduces 64 uniform bytes. */
  fromWide(bytes: Uint8Array): bigint {
    return this.reduce(this.read(bytes));
  }

  random(): bigint {
    return this.fromWide(randomBytes(64));
  }

  /** Returns x⁰ … x^(count − 1). */
  powers(x: bigint, count: number): bigint[] {
    const powers: bigint[] = [];
    for (let power = 1n; powers.length < count; power = this.reduce(power * x)) powers.push(power);
    return powers;
  }

  /** Returns the coefficient of the value at `point`, for interpolating at `x` from the values at `points`. */
  lagrange(point: number, points: readonly number[], x = 0n): bigint {
    const others = points.filter((other) => other !== point).map(BigInt);
    const product = (at: bigint) => others.reduce((all, other) => this.reduce(all * (at - other)), 1n);
    return this.reduce(product(x) * this.invert(product(BigInt(point))));
  }

  private read(bytes: Uint8Array): bigint {
    return (this.endian === "little" ? bytesToNumberLE : bytesToNumberBE)(bytes);
  }
}
