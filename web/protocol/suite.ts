import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ristretto255, ristretto255_hasher } from "@noble/curves/ed25519.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { join } from "./bytes.ts";
import { curveGroup, type Group, type Point } from "./group.ts";
import { pairs, type G1, type G2 } from "./pairing.ts";
import { Scalars } from "./scalars.ts";

export type SuiteName = "production" | "test-small";

/** The groups of an election: groups.md defines `group`, and credentials.md the rest. */
export interface Suite {
  readonly name: SuiteName;
  /** The groups' names, for a report. */
  readonly description: string;
  readonly group: Group;
  /** Maps 64 uniform bytes to an element of `group`. */
  fromUniform(bytes: Uint8Array): Point;
  readonly g1: Group;
  readonly g2: Group;
  hashToG1(message: Uint8Array): Point;
  /** Returns the root of a point of G1, which a claim or ballot holds beside the point. */
  rootOf(point: Point): Uint8Array;
  /** Tells whether e(signature, G₂) = e(message, key), for a key other than the identity. */
  pairs(signature: Point, message: Point, key: Point): boolean;
}

const ballotScalars = new Scalars(ristretto255.Point.Fn.ORDER, "little");
const credentialScalars = new Scalars(bls12_381.fields.Fr.ORDER, "big");

const production: Suite = {
  name: "production",
  description: "ristretto255 and BLS12-381",
  group: curveGroup(ristretto255.Point, 32, ballotScalars),
  fromUniform: (bytes) => (ristretto255_hasher as Required<typeof ristretto255_hasher>).deriveToCurve(bytes),
  g1: curveGroup(bls12_381.G1.Point, 48, credentialScalars),
  g2: curveGroup(bls12_381.G2.Point, 96, credentialScalars),
  hashToG1: (message) =>
    bls12_381.G1.hashToCurve(message, { DST: "HUSTINGS-V01-CS01-with-BLS12381G1_XMD:SHA-256_SSWU_RO_" }),
  rootOf: (point) => (point as G1).toBytes(false).subarray(48),
  pairs: (signature, message, key) => pairs(signature as G1, message as G1, key as G2),
};

/** An element of a test-small group, which is its own logarithm. */
class Residue implements Point {
  readonly value: bigint;

  constructor(
    private readonly group: Residues,
    value: bigint,
  ) {
    this.value = group.scalars.reduce(value);
  }

  add = (other: Point) => new Residue(this.group, this.value + log(other));
  subtract = (other: Point) => new Residue(this.group, this.value - log(other));
  multiply = (scalar: bigint) => new Residue(this.group, this.value * scalar);
  equals = (other: Point) => this.value === log(other);
  is0 = () => this.value === 0n;
  toBytes = () => join([new Uint8Array(this.group.size - 32), this.group.scalars.encode(this.value)]);
}

function log(point: Point): bigint {
  if (!(point instanceof Residue)) throw new TypeError("an element of another group");
  return point.value;
}

/** The integers modulo a prime under addition, encoded as scalars after zero padding. */
class Residues implements Group {
  readonly base: Point;
  readonly zero: Point;

  constructor(
    readonly size: number,
    readonly scalars: Scalars,
  ) {
    this.base = new Residue(this, 1n);
    this.zero = new Residue(this, 0n);
  }

  decode(bytes: Uint8Array): Point | undefined {
    if (bytes.length !== this.size || bytes.subarray(0, -32).some(Boolean)) return undefined;
    const value = this.scalars.decode(bytes.subarray(-32));
    return value === undefined ? undefined : new Residue(this, value);
  }

  sum: Group["sum"] = (terms) =>
    new Residue(
      this,
      terms.reduce((total, [scalar, point]) => total + scalar * log(point), 0n),
    );
}

const smallGroup = new Residues(32, ballotScalars);
const smallG1 = new Residues(48, credentialScalars);

const testSmall: Suite = {
  name: "test-small",
  description: "test-small, which is INSECURE",
  group: smallGroup,
  fromUniform: (bytes) => new Residue(smallGroup, ballotScalars.fromWide(bytes)),
  g1: smallG1,
  g2: new Residues(96, credentialScalars),
  hashToG1: (message) => new Residue(smallG1, credentialScalars.fromWide(sha512(message))),
  rootOf: () => new Uint8Array(48),
  pairs: (signature, message, key) => signature.equals(message.multiply(log(key))),
};

export const suites: Readonly<Record<SuiteName, Suite>> = { production, "test-small": testSmall };
