/** Numbers each way of marking a ballot, so that it fits in a few group elements (count.md). */
import { bytesToNumberBE, numberToBytesBE } from "@noble/curves/utils.js";
import { join, split } from "./bytes.ts";
import { embed, extract, PAYLOAD_SIZE } from "./elgamal.ts";
import type { Group, Point } from "./group.ts";
import { at, generate } from "./lists.ts";

const STV_RULES = ["scottish-stv", "meek", "ers97"] as const;

export type StvRule = (typeof STV_RULES)[number];
export type Rule = StvRule | "approval" | "motion";

/** Tells whether a rule counts rankings. */
export const isStv = (rule: Rule): rule is StvRule => STV_RULES.some((each) => each === rule);

/** The least and the most seats that candidates with a tag may hold. */
export interface Limit {
  readonly tag: string;
  readonly least?: number;
  readonly most?: number;
}

/** The fields of manifest.md, "A contest's own rules". */
export interface OwnRules {
  /** The candidates are answers, and not people. */
  readonly question?: boolean;
  /** "Re-open nominations" is one more option, after the candidates. */
  readonly reopen?: boolean;
  readonly least_marks?: number;
  readonly most_marks?: number;
  readonly declare_ties?: boolean;
  readonly limits?: readonly Limit[];
  readonly without_winners_of?: readonly string[];
  /** The options that a quick vote marks. */
  readonly recommended?: readonly number[];
  /** A motion has a fourth option, which leaves the vote to the chair. */
  readonly chair_decides?: boolean;
}

/** The ways in which an older record is counted differently (versions.md). */
export interface OlderCount {
  /** `declare_ties` stops only a lot for the last exclusion, and "Re-open nominations" may lose a tie to anyone. */
  readonly drawsTies?: boolean;
  /** ERS97 defers a surplus only under clause (a) of its rule 5.2.2. */
  readonly surplusFirst?: boolean;
  /** The count without limits does not repeat the lots of the real one. */
  readonly freshLots?: boolean;
  /** No paper that marks "Re-open nominations" is short. */
  readonly reopenExcuses?: boolean;
  /** Lots fill the seats of a contest in which nobody has a vote. */
  readonly drawsUnvoted?: boolean;
}

/** What packing and counting need to know of a contest. A motion has 3 or 4 options, and 1 seat. */
export interface Shape extends OwnRules {
  readonly id: string;
  readonly rule: Rule;
  readonly options: number;
  readonly seats: number;
  /** A motion's, as the manifest writes them. */
  readonly majority?: string;
  readonly quorum?: string;
  /** Limits read their tags, and linked contests their names. */
  readonly candidates?: readonly { readonly name: string; readonly tags?: readonly string[] }[];
  readonly older?: OlderCount;
}

/** Returns the number of options that are not "Re-open nominations". */
export const candidatesIn = ({ options, reopen }: Shape) => (reopen ? options - 1 : options);

export function mostMarks({ rule, options, seats, most_marks }: Shape): number {
  return most_marks ?? (isStv(rule) ? options : Math.min(seats, options));
}

/** Returns the fewest marks that a paper needs, if it has any, once a number of candidates have withdrawn. */
export function leastMarks(shape: Shape, withdrawn: number): number {
  return Math.min(shape.least_marks ?? 1, candidatesIn(shape) - withdrawn);
}

/** Tells whether a marking has too few marks, which spoils it in that contest. */
export function isShort(shape: Shape, marks: readonly number[], withdrawn: number): boolean {
  const reopens = marks.includes(candidatesIn(shape) + 1) && (marks.length === 1 || shape.older?.reopenExcuses);
  return marks.length > 0 && marks.length < leastMarks(shape, withdrawn) && !reopens;
}

/** For each contest, the marked options, from 1: a ranking in its order, a set in any. */
export type Marks = readonly (readonly number[])[];

/** Numbers one contest's markings from 0 to size − 1. */
interface Numbering {
  readonly size: bigint;
  write(marks: readonly number[]): bigint;
  read(value: bigint): number[];
}

function rankings(options: number, most: number): Numbering {
  return {
    size: generate(most, (i) => BigInt(options - most + i + 1)).reduce((size, n) => 1n + n * size, 1n),
    write: (marks) =>
      marks.reduceRight((rest, mark, i) => {
        const place = mark - marks.slice(0, i).filter((earlier) => earlier < mark).length;
        return BigInt(place) + BigInt(options - i) * rest;
      }, 0n),
    read(value) {
      const left = generate(options, (i) => i + 1);
      const marks: number[] = [];
      while (value > 0n) {
        const n = BigInt(left.length);
        marks.push(...left.splice(Number((value - 1n) % n), 1));
        value = (value - 1n) / n;
      }
      return marks;
    },
  };
}

/** Returns C(n, 0) … C(n, most). */
function binomials(n: number, most: number): bigint[] {
  const row = [1n];
  for (let i = 1; i <= most; i++) row.push((at(row, i - 1) * BigInt(n - i + 1)) / BigInt(i));
  return row;
}

function total(values: readonly bigint[]): bigint {
  return values.reduce((sum, value) => sum + value, 0n);
}

function sets(options: number, most: number): Numbering {
  const bySize = binomials(options, most);
  return {
    size: total(bySize),
    write: (marks) =>
      total(bySize.slice(0, marks.length)) +
      total([...marks].sort((a, b) => a - b).map((mark, i) => at(binomials(mark - 1, i + 1), i + 1))),
    read(value) {
      let i = 0;
      for (; value >= at(bySize, i); i++) value -= at(bySize, i);
      const marks: number[] = [];
      // At the top of each turn, ways = C(c, i).
      for (let c = options, ways = at(bySize, i); i > 0; c--) {
        const without = (ways * BigInt(c - i)) / BigInt(c);
        if (without <= value) {
          marks.push(c);
          value -= without;
          ways -= without;
          i--;
        } else {
          ways = without;
        }
      }
      return marks.reverse();
    },
  };
}

/** How the marks in one box's contests become payloads. */
export class Layout {
  /** The number of elements that a paper carries. */
  readonly width: number;
  private readonly numberings: Numbering[];
  private readonly size: bigint;

  constructor(readonly contests: readonly Shape[]) {
    this.numberings = contests.map((c) => (isStv(c.rule) ? rankings : sets)(c.options, mostMarks(c)));
    this.size = this.numberings.reduce((product, { size }) => product * size, 1n);
    this.width = Math.ceil(this.size.toString(2).length / (8 * PAYLOAD_SIZE));
  }

  /** Returns the joined payloads. It throws a RangeError for marks that the rules do not allow. */
  pack(marks: Marks): Uint8Array {
    if (marks.length !== this.contests.length) throw new RangeError("a ballot needs marks for each contest");
    const value = this.numberings.reduceRight((rest, numbering, i) => {
      const shape = at(this.contests, i);
      const { id, options } = shape;
      const marked = at(marks, i);
      const valid = new Set(marked.filter((mark) => Number.isInteger(mark) && mark >= 1 && mark <= options));
      if (valid.size !== marked.length) throw new RangeError(`contest ${id} has an unknown or repeated mark`);
      if (marked.length > mostMarks(shape)) throw new RangeError(`contest ${id} has too many marks`);
      return numbering.write(marked) + numbering.size * rest;
    }, 0n);
    return numberToBytesBE(value, PAYLOAD_SIZE * this.width);
  }

  /** Reads joined payloads. It returns undefined for a spoiled ballot. */
  unpack(payloads: Uint8Array): Marks | undefined {
    let value = bytesToNumberBE(payloads);
    if (value >= this.size) return undefined;
    return this.numberings.map((numbering) => {
      const marks = numbering.read(value % numbering.size);
      value /= numbering.size;
      return marks;
    });
  }

  toPlaintext(group: Group, marks: Marks): Point[] {
    return split(this.pack(marks), PAYLOAD_SIZE).map((payload) => embed(group, payload));
  }

  /** Reads a paper's `width` elements, which are valid encodings. It returns undefined for a spoiled paper. */
  fromPlaintext(plaintext: Uint8Array): Marks | undefined {
    const payloads = split(plaintext, 32).map(extract);
    return payloads.every((payload) => payload !== undefined) ? this.unpack(join(payloads)) : undefined;
  }
}
