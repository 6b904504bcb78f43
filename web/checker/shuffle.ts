/** Checks a Bayer–Groth proof. The names are those of shuffle.md, but arrays count from 0. */
import { equate, firstFalseEquation, zip } from "../protocol/batch.ts";
import { Cursor, split } from "../protocol/bytes.ts";
import { demand, Failure, required } from "../protocol/failure.ts";
import { decodeAll, encodeAll, type Group, type Point, type Term } from "../protocol/group.ts";
import { at, generate } from "../protocol/lists.ts";
import type { Suite } from "../protocol/suite.ts";
import { expand, Transcript, weights } from "../protocol/transcript.ts";
import { component, type List, type Setting } from "./list.ts";

export interface ShuffleStatement extends Setting {
  readonly prover: string;
  readonly position: number;
  readonly m: number;
  readonly input: List;
  readonly output: List;
}

/** An election's commitment generators, derived as they are needed. */
export class Generators {
  private readonly derived: Point[] = [];
  private readonly seed: Uint8Array;

  constructor(
    private readonly suite: Suite,
    election: Uint8Array,
  ) {
    this.seed = Transcript.start("hustings/generators/1", election).digest("generators");
  }

  /** Returns H, and then G₁ … G_count. */
  upTo(count: number): Point[] {
    const { derived } = this;
    while (derived.length <= count) derived.push(this.suite.fromUniform(expand(this.seed, derived.length)));
    return derived.slice(0, count + 1);
  }
}

/** Makes check S2. The commitments that a proof leaves out are put in their places as the identity. */
function readProof(group: Group, bytes: Uint8Array, m: number, n: number, w: number) {
  const cursor = new Cursor(bytes, "S2");
  const elements = (count: number) => decodeAll(group, cursor.take(32 * count), count, "S2");
  const element = () => at(elements(1), 0);
  const decode = (part: Uint8Array) => required(group.scalars.decode(part), "S2", "a scalar does not decode");
  const scalars = (count: number) => split(cursor.take(32 * count), 32).map(decode);
  const scalar = () => at(scalars(1), 0);
  const zeros = (count: number) => generate(count, () => group.zero);

  function round<T>(read: () => T): T & { bytes: Uint8Array } {
    const start = cursor.offset;
    return { ...read(), bytes: bytes.subarray(start, cursor.offset) };
  }

  const first = round(() => ({ A: elements(m) }));
  const second = round(() => ({ B: elements(m) }));
  const third = round(() => ({
    F: elements(m - 1),
    V: elements(3),
    B0: element(),
    K: [...elements(m), group.zero, ...elements(m - 1)],
    E: [...elements(m * (w + 1)), ...zeros(w + 1), ...elements((m - 1) * (w + 1))],
  }));
  const fourth = round(() => ({ L: element(), R: element(), Z: [...elements(m + 1), group.zero, ...elements(m - 1)] }));
  const responses = {
    ...{ left: scalars(n), right: scalars(n), r5: scalar(), r6: scalar(), r7: scalar() },
    ...{ value: scalars(n), prefix: scalars(n), r8: scalar(), r9: scalar() },
    ...{ exponent: scalars(n), mask: scalars(w), r10: scalar(), r11: scalar(), r14: scalar() },
  };
  cursor.end();
  const rounds = [first.bytes, second.bytes, third.bytes, fourth.bytes] as const;
  return { ...first, ...second, ...third, ...fourth, ...responses, rounds };
}

type Proof = ReturnType<typeof readProof>;

function challengesOf(statement: ShuffleStatement, n: number, { rounds }: Proof) {
  const { election, group, prover, position, key, count, m, input, output } = statement;
  const transcript = Transcript.start("hustings/shuffle/1", election)
    .append("prover", prover)
    .append("position", position)
    .append("key", encodeAll(key))
    .append("count", count)
    .append("rows", m)
    .append("input", input.digest)
    .append("output", output.digest);
  const t = weights(transcript.append("commitments", rounds[0]).digest("t"), m * n);
  const y = transcript.append("commitments", rounds[1]).challenge("y", group.scalars);
  const z = transcript.challenge("z", group.scalars);
  const alpha = transcript.append("commitments", rounds[2]).challenge("alpha", group.scalars);
  const beta = transcript.challenge("beta", group.scalars);
  const e = transcript.append("commitments", rounds[3]).challenge("e", group.scalars);
  return { t, y, z, alpha, beta, e };
}

type Challenges = ReturnType<typeof challengesOf>;

/** Returns the equations S5 to S11. */
function commitmentEquations(group: Group, generators: readonly Point[], proof: Proof, challenges: Challenges) {
  const { A, B, F, V, B0, K, L, R, Z, left, right, value, prefix } = proof;
  const { y, z, alpha, beta, e } = challenges;
  const [m, n] = [A.length, left.length];
  const [es, alphas] = [group.scalars.powers(e, 2 * m + 1), group.scalars.powers(alpha, m)];
  const betas = group.scalars.powers(beta, n + 1);
  const S = generators.slice(1, n + 1).reduce((sum, G) => sum.add(G));

  // These take a factor, and i from 1.
  const timesD = (k: bigint, i: number) => zip([k * y, k, -k * z], [at(A, i - 1), at(B, i - 1), S]);
  const timesF = (k: bigint, i: number): Term[] => (i === 1 ? timesD(k, 1) : [[k, at(F, i - 2)]]);
  const belowM = (terms: (i: number) => Term[]) => generate(m - 1, (i) => terms(i + 1)).flat();
  const opens = (check: string, sum: Term[], vector: readonly bigint[], r: bigint) => ({
    check,
    terms: equate(sum, zip([r, ...vector], generators)),
  });

  const shiftedD = belowM((i) => timesD(at(es, i), i + 1));
  const foldedF = belowM((i) => [...timesF(at(alphas, i) * at(es, m - i + 1), i), ...timesF(at(alphas, i) * e, i + 1)]);
  const product = left.reduce((sum, u, j) => sum + u * at(right, j) * at(betas, j + 1), 0n);
  const g = generate(n - 1, (j) => e * at(prefix, j + 1) - at(prefix, j) * at(value, j + 1));
  return [
    opens("S5", [[1n, L], ...shiftedD, [-at(es, m), S]], left, proof.r5),
    opens("S6", [[1n, R], ...foldedF], right, proof.r6),
    opens("S7", zip(es, Z), [product], proof.r7),
    opens("S8", [[1n, at(V, 0)], ...timesF(e, m)], value, proof.r8),
    opens("S9", zip([1n, e], V.slice(1)), g, proof.r9),
    opens("S10", zip(es.slice(0, m + 1), [B0, ...B]), proof.exponent, proof.r10),
    opens("S11", zip(es.slice(0, 2 * m), K), proof.mask, proof.r11),
  ];
}

/** Returns the equation S14 for each component. The padding is the identity, so it adds no terms. */
function listEquations(
  { group, key, count, m }: ShuffleStatement,
  lists: Record<"input" | "output", readonly Point[]>,
  { E, exponent, mask, r14 }: Proof,
  { t, e }: Challenges,
) {
  const es = group.scalars.powers(e, 2 * m);
  const ofInput = generate(count, (p) => at(es, m) * at(t, p));
  const ofOutput = generate(count, (p) => at(es, m - 1 - (p % m)) * at(exponent, Math.floor(p / m)));
  return generate(key.length + 1, (c) => {
    const times = (scalars: readonly bigint[], rows: readonly Point[]) =>
      zip(scalars, component(rows, key.length + 1, c));
    const encryption = c === 0 ? zip([r14], [group.base]) : zip([at(mask, c - 1), r14], [group.base, at(key, c - 1)]);
    const left = times(es, E).concat(times(ofInput, lists.input));
    return { check: "S14", terms: equate(left, encryption.concat(times(ofOutput, lists.output))) };
  });
}

/** Makes checks S1 to S14. */
export function verifyShuffle(generators: Generators, statement: ShuffleStatement, bytes: Uint8Array): void {
  const { group, key, count, m } = statement;
  const fewestRows = Math.min(15, Math.max(1, Math.ceil(count / 2 ** 20)));
  demand(count <= 2 ** 30 && m >= fewestRows && m <= 31, "S1", `${m} rows are not allowed for ${count} ballots`);
  const [n, w] = [Math.max(2, Math.ceil(count / m)), key.length];
  const proof = readProof(group, bytes, m, n, w);
  const input = statement.input.elements(group, count * (w + 1), "S3");
  const output = statement.output.elements(group, count * (w + 1), "S4");

  const challenges = challengesOf(statement, n, proof);
  const { t, y, z, e } = challenges;
  const product = t.reduce((all, tp, p) => group.scalars.reduce(all * (y * BigInt(p + 1) + tp - z)), e);
  const sameScalar = (a: bigint, b: bigint): Term[] => [[a - b, group.base]];
  const wrong = firstFalseEquation(group, [
    ...commitmentEquations(group, generators.upTo(Math.max(n, w)), proof, challenges),
    { check: "S12", terms: sameScalar(at(proof.prefix, 0), at(proof.value, 0)) },
    { check: "S13", terms: sameScalar(at(proof.prefix, n - 1), product) },
    ...listEquations(statement, { input, output }, proof, challenges),
  ]);
  if (wrong) throw new Failure(wrong.check, "the proof of the shuffle does not hold");
}
