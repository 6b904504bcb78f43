/** Reads a Bayer–Groth proof. The names are those of shuffle.md and pairs.md, but arrays count from 0. */
import { equate, zip } from "../protocol/batch.ts";
import { Cursor, equalBytes, split } from "../protocol/bytes.ts";
import { demand, required } from "../protocol/failure.ts";
import { decodeAll, encodeAll, type Group, type Point, type Term } from "../protocol/group.ts";
import { at, generate } from "../protocol/lists.ts";
import type { Scalars } from "../protocol/scalars.ts";
import type { Suite } from "../protocol/suite.ts";
import { expand, Transcript, weights } from "../protocol/transcript.ts";
import { allOf, type Proof } from "./batch.ts";
import type { ShuffleForm } from "../protocol/rules.ts";
import type { List, Setting } from "./list.ts";
import { labelsOf, partitionDigest, type Part } from "./stacking.ts";

export interface ShuffleStatement extends Setting {
  /** The first form is one band of all the rows, and names no box. */
  readonly form: ShuffleForm;
  readonly box?: number;
  /** Absent before version 7, where every label is 0. */
  readonly parts?: readonly Part[];
  readonly prover: string;
  readonly position: number;
  readonly m: number;
  /** A partner's is the middle list, of which only the digest is read. */
  readonly input: List;
  readonly output: List;
  readonly partner?: { readonly role: "first" | "second"; readonly salt: Uint8Array };
}

/** A proof's checks. For a partner they lack the middle checks. */
export interface ShuffleProof extends Proof {
  readonly digest: Uint8Array;
  readonly salt?: Uint8Array;
  /** E_h. */
  readonly inputSum: readonly Point[];
  /** Returns S3 and S15. */
  ofInput(list: List): Proof;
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

interface Dimensions {
  readonly m: number;
  readonly n: number;
  readonly w: number;
  /** The rows in a band. */
  readonly h: number;
  /** False only in version 1. */
  readonly banded: boolean;
}

/** Makes check S1. */
function dimensionsOf({ form, key, count, m }: ShuffleStatement): Dimensions {
  const banded = form !== "one-band";
  const w = key.length;
  const h = banded ? (w === 1 ? Math.max(4, Math.ceil(m / 8)) : 2) : m;
  const fewestRows = Math.min(15, Math.max(1, Math.ceil(count / 2 ** 20)));
  const mostRows = form === "tall-bands" && w === 1 ? 64 : banded ? 32 : 31;
  const allowed = count <= 2 ** 30 && m >= fewestRows && m <= mostRows && m % h === 0;
  demand(allowed, "S1", `${m} rows are not allowed for ${count} ballots`);
  return { m, n: Math.max(2, Math.ceil(count / m)), w, h, banded };
}

/** Makes check S2. The commitments that a proof leaves out are put in their places as the identity. */
function readParts(group: Group, bytes: Uint8Array, { m, n, w, h, banded }: Dimensions) {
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
    B0: elements(m / h),
    K: [...elements(h), group.zero, ...elements(h - 1)],
    E: generate(2 * h, (k) => (k === h && !banded ? zeros : elements)(w + 1)),
  }));
  const fourth = round(() => ({ L: element(), R: element(), Z: [...elements(m + 1), group.zero, ...elements(m - 1)] }));
  const responses = {
    ...{ left: scalars(n), right: scalars(n), r5: scalar(), r6: scalar(), r7: scalar() },
    ...{ value: scalars(n), prefix: scalars(n), r8: scalar(), r9: scalar() },
    ...{
      exponent: generate(m / h, () => scalars(n)),
      mask: scalars(w),
      r10: scalars(m / h),
      r11: scalar(),
      r14: scalar(),
    },
  };
  cursor.end();
  const rounds = [first.bytes, second.bytes, third.bytes, fourth.bytes] as const;
  return { ...first, ...second, ...third, ...fourth, ...responses, rounds };
}

type Parts = ReturnType<typeof readParts>;

function challengesOf(statement: ShuffleStatement, n: number, { rounds }: Parts) {
  const { election, group, form, box = 0, prover, position, key, count, m, input, output, partner } = statement;
  const transcript = Transcript.start(`hustings/shuffle/${form === "one-band" ? 1 : 2}`, election);
  if (form !== "one-band") transcript.append("box", box);
  transcript
    .append("prover", prover)
    .append("position", position)
    .append("key", encodeAll(key))
    .append("count", count)
    .append("rows", m)
    .append("input", input.digest)
    .append("output", output.digest);
  if (statement.parts) transcript.append("partition", partitionDigest(statement.parts));
  if (partner) transcript.append("partner", partner.role);
  const digest = transcript.append("commitments", rounds[0]).digest("t");
  let shared = digest;
  if (partner) {
    const [first, second] = partner.role === "first" ? [digest, partner.salt] : [partner.salt, digest];
    shared = Transcript.start("hustings/pair/3", election).append("first", first).append("second", second).digest("t");
    transcript.append("pair", shared);
  }
  const t = weights(shared, m * n);
  const y = transcript.append("commitments", rounds[1]).challenge("y", group.scalars);
  const z = transcript.challenge("z", group.scalars);
  const alpha = transcript.append("commitments", rounds[2]).challenge("alpha", group.scalars);
  const beta = transcript.challenge("beta", group.scalars);
  const e = transcript.append("commitments", rounds[3]).challenge("e", group.scalars);
  return { digest, t, y, z, alpha, beta, e };
}

type Challenges = ReturnType<typeof challengesOf>;

/** Returns φ₁ … φ_h, ψ₀ … ψ_h and σ₀ … σ_2h−1. Version 1 has powers of e in their places. */
function factorsOf(scalars: Scalars, { h, banded }: Dimensions, e: bigint) {
  if (!banded) {
    const sigma = scalars.powers(e, 2 * h);
    return { phi: sigma.slice(0, h).reverse(), psi: scalars.powers(e, h + 1), sigma };
  }
  const basis = (first: number) => {
    const points = generate(2 * h - first, (i) => first + i);
    return points.map((point) => scalars.lagrange(point, points, e));
  };
  const all = basis(0);
  return { phi: basis(h), psi: basis(h - 1), sigma: all.map((factor, k) => (k > h ? factor - at(all, h) : factor)) };
}

type Factors = ReturnType<typeof factorsOf>;

/** Returns com(labels; 0). Labels rise along a row, so each run of equal ones takes one multiplication. */
function labelCommitment(group: Group, generators: readonly Point[], labels: readonly bigint[]): Point {
  const runs = new Map<bigint, Point>();
  for (const [j, label] of labels.entries())
    if (label > 0n) runs.set(label, (runs.get(label) ?? group.zero).add(at(generators, j + 1)));
  return group.sum([...runs]);
}

/** Returns the equations S5 to S11. */
function commitmentEquations(
  group: Group,
  generators: readonly Point[],
  proof: Parts,
  challenges: Challenges & Factors,
  labels: readonly bigint[],
) {
  const { A, B, F, V, B0, K, L, R, Z, left, right, value, prefix } = proof;
  const { y, z, alpha, beta, e, psi, sigma } = challenges;
  const [m, n, h] = [A.length, left.length, psi.length - 1];
  const [es, alphas] = [group.scalars.powers(e, 2 * m + 1), group.scalars.powers(alpha, m)];
  const betas = group.scalars.powers(beta, n + 1);
  const S = generators.slice(1, n + 1).reduce((sum, G) => sum.add(G));
  const T = generate(m, (i) =>
    labelCommitment(
      group,
      generators,
      generate(n, (j) => at(labels, j * m + i)),
    ),
  );

  // These take a factor, and i from 1.
  const timesD = (k: bigint, i: number) =>
    zip([k * y, k, k * y * y, -k * z], [at(A, i - 1), at(B, i - 1), at(T, i - 1), S]);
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
    ...B0.map((mask, g) =>
      opens("S10", zip(psi, [mask, ...B.slice(g * h, (g + 1) * h)]), at(proof.exponent, g), at(proof.r10, g)),
    ),
    opens("S11", zip(sigma, K), proof.mask, proof.r11),
  ];
}

/** Returns the equations S14 for each component. The padding is the identity, so it adds no terms. */
function listEquations(
  statement: ShuffleStatement,
  { h, banded }: Dimensions,
  parts: Parts,
  drawn: Challenges & Factors,
) {
  const [{ group, key, count, m, input, output }, { E, exponent, mask, r14 }] = [statement, parts];
  const { t, phi, sigma } = drawn;
  const ofOutput = generate(count, (p) => {
    const [row, column] = [p % m, Math.floor(p / m)];
    return -at(phi, row % h) * at(at(exponent, Math.floor(row / h)), column);
  });
  // Version 1 leaves E_h out of the proof, so there the weighted input takes its place in S14.
  const ofInput = banded ? [] : t.slice(0, count).map((weight) => at(sigma, h) * weight);
  const components = generate(key.length + 1, (component) => ({
    E: E.map((ciphertext) => at(ciphertext, component)),
    input: { list: input, component, scalars: ofInput },
    output: { list: output, component, scalars: ofOutput },
  }));
  return components.map(({ E, input, output }, c) => {
    const encryption = c === 0 ? zip([r14], [group.base]) : zip([at(mask, c - 1), r14], [group.base, at(key, c - 1)]);
    return { check: "S14", terms: equate(zip(sigma, E), encryption), columns: banded ? [output] : [input, output] };
  });
}

/** Makes checks S1 and S2, and returns the rest. */
export function readShuffle(generators: Generators, statement: ShuffleStatement, bytes: Uint8Array): ShuffleProof {
  const { group, count, input, output, partner } = statement;
  const dimensions = dimensionsOf(statement);
  const { n, w, h, banded } = dimensions;
  const parts = readParts(group, bytes, dimensions);

  const challenges = challengesOf(statement, n, parts);
  const { t, y, z, e } = challenges;
  const drawn = { ...challenges, ...factorsOf(group.scalars, dimensions, e) };
  const labels = labelsOf(statement.parts ?? [{ box: 0, count }], t.length);
  const factors = t.map((tp, p) => y * BigInt(p + 1) + tp + y * y * at(labels, p) - z);
  const product = factors.reduce((all, factor) => group.scalars.reduce(all * factor), e);
  const sameScalar = (a: bigint, b: bigint): Term[] => [[a - b, group.base]];
  const equations = [
    ...commitmentEquations(group, generators.upTo(Math.max(n, w)), parts, drawn, labels),
    { check: "S12", terms: sameScalar(at(parts.prefix, 0), at(parts.value, 0)) },
    { check: "S13", terms: sameScalar(at(parts.prefix, n - 1), product) },
    ...listEquations(statement, dimensions, parts, drawn),
  ];
  const [message, inputSum] = ["the proof of the shuffle does not hold", at(parts.E, h)];
  const ofInput = (list: List): Proof => ({
    lists: [list.holding(count * (w + 1), "S3")],
    equations: (banded ? inputSum : []).map((stated, component) => {
      const columns = [{ list, component, scalars: t.slice(0, count) }];
      return { check: "S15", message, terms: zip([-1n], [stated]), columns };
    }),
  });
  const rest = partner ? allOf() : ofInput(input);
  return {
    lists: [...rest.lists, output.holding(count * (w + 1), "S4")],
    equations: [...equations.map((each) => ({ ...each, message })), ...rest.equations],
    ...{ digest: challenges.digest, salt: partner?.salt, inputSum, ofInput },
  };
}

/** Returns the check that two partners' proofs fail together, if any. */
export function disagreement(first: ShuffleProof, second: ShuffleProof): "Q3" | "Q4" | undefined {
  const uses = ({ salt }: ShuffleProof, { digest }: ShuffleProof) => salt && equalBytes(salt, digest);
  if (!uses(first, second) || !uses(second, first)) return "Q3";
  return equalBytes(encodeAll(first.inputSum), encodeAll(second.inputSum)) ? undefined : "Q4";
}
