/** What must be settled before anything is decrypted: the paper ballots and the chair's directions (unsealing.md). */
import { sha256 } from "@noble/hashes/sha2.js";
import { hex, join, uint, utf8 } from "../protocol/bytes.ts";
import { kindNumber, type Entry, type Kind } from "../protocol/entry.ts";
import { demand } from "../protocol/failure.ts";
import { at, distinct, sum } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import { isStv, mostMarks } from "../protocol/marks.ts";
import type { Roll } from "./roll.ts";

/** The paper ballots of one box that are marked alike in one contest. */
export type Pile = Entry<"papers">["piles"][number];

export const isSpoiled = ({ marks }: Pile) => marks.join() === "0";

const REVEALING: readonly Kind[] = [
  "decryption",
  "holder-decryption",
  "custodian-decryption",
  "shares-digest",
  "slice",
  "slice-proof",
  "result",
];

const ON_PAPER: readonly Kind[] = ["marks", "attest", "papers", "registrar-papers"];

const NO_MORE = "0".repeat(64);

const rises = (numbers: readonly number[]) => numbers.every((each, i) => each > (numbers[i - 1] ?? -1));

/** Tells whether a list of numbers comes before another, as words do in a dictionary. */
function precedes(a: readonly number[], b: readonly number[]): boolean {
  const differs = b.findIndex((each, i) => each !== a[i]);
  return differs >= 0 && (a[differs] ?? -1) < at(b, differs);
}

const placeOf = ({ box, contest, marks }: Pile) => [box, contest, ...marks];

/** What one registrar has said. */
class Registrar {
  marksEntries = 0;
  attestEntries = 0;
  attested?: string;
  readonly listed = new Set<number>();
}

export class Seal {
  /** The number of marked slots, by class. */
  readonly marked: number[];
  readonly piles: Pile[] = [];
  /** The chair's option, by contest. */
  readonly directions: Record<number, number> = {};
  sealed: boolean;
  /** Whether the paper ballots were given up. Nothing is then marked, and there are no piles. */
  incomplete = false;
  /** What the last papers entry names, if there is one. */
  private next?: string;
  /** The number of papers, by box and contest. */
  private sums = new Map<string, number>();
  private readonly registrars: Registrar[];

  constructor(
    private readonly election: Election,
    private readonly roll: Roll,
  ) {
    this.sealed = election.hasSeal;
    this.marked = election.classes.map(() => 0);
    this.registrars = election.cards.registrar.map(() => new Registrar());
  }

  admit(kind: Kind): void {
    demand(!this.sealed || !REVEALING.includes(kind), "U1", `no ${kind} may stand before the unseal entry`);
    demand(!this.incomplete || !ON_PAPER.includes(kind), "U11", "the paper ballots have been given up");
  }

  unseal({ incomplete }: Entry<"unseal">): void {
    const lacking = !!this.election.manifest.return_address && this.next !== NO_MORE;
    demand(incomplete === lacking, "U2", lacking ? "the papers are not all there" : "no papers are missing");
    this.sealed = false;
    this.incomplete = incomplete;
    if (!incomplete) return;
    this.marked.fill(0);
    this.piles.length = 0;
  }

  marks(entry: Entry<"marks">): void {
    const { slots } = entry;
    const author = at(this.registrars, entry.party);
    this.demandNext(entry.number, author.marksEntries);
    const fresh = slots.every((slot) => !author.listed.has(slot));
    demand(slots.length > 0 && rises(slots) && fresh, "U4", "the slots are not new ones in rising order");
    for (const slot of slots) {
      const free = this.roll.isFree(slot) && this.roll.classOf(slot) === entry.class;
      demand(free, "U5", `slot ${slot} is no free slot of that class`);
    }

    author.marksEntries++;
    for (const slot of slots) author.listed.add(slot);
    const agreed = slots.filter((slot) => this.registrars.every(({ listed }) => listed.has(slot)));
    this.marked[entry.class] = at(this.marked, entry.class) + agreed.length;
    for (const registrar of this.registrars) registrar.attested = undefined;
  }

  attest({ party, number, papers }: Entry<"attest">): void {
    const author = at(this.registrars, party);
    this.demandNext(number, author.attestEntries);
    author.attestEntries++;
    author.attested = hex(papers);
  }

  papers({ kind, body, next, piles }: Entry<"papers" | "registrar-papers">): void {
    const fields = body.subarray(kind === "papers" ? 1 : 2);
    const name = hex(sha256(join([utf8("hustings/v5/papers"), uint(1, kindNumber("papers")), fields])));
    const wanted = this.next ? [this.next] : this.registrars.map(({ attested }) => attested);
    const attested = wanted.every((each) => each === name);
    demand(attested, "U6", "not every registrar has attested these papers");

    const sums = new Map(this.sums);
    let previous = this.piles.at(-1);
    for (const pile of piles) {
      const inOrder = !previous || precedes(placeOf(previous), placeOf(pile));
      demand(this.isPile(pile) && inOrder, "U7", "a pile is wrong, or out of order");
      previous = pile;
      const key = [pile.box, pile.contest].join();
      const papers = (sums.get(key) ?? 0) + pile.copies;
      const marked = sum(at(this.election.boxes, pile.box).classes.map((index) => at(this.marked, index)));
      demand(papers <= marked, "U8", `box ${pile.box} has more papers in a contest than its ${marked} marks`);
      sums.set(key, papers);
    }

    this.sums = sums;
    this.next = hex(next);
    this.piles.push(...piles);
  }

  direction({ contest, option }: Entry<"direction">): void {
    const allowed = this.election.shapes[contest]?.chair_decides && option >= 1 && option <= 3;
    demand(allowed, "U9", "the chair has no such choice");
    demand(this.sealed, "U10", "the direction follows the unseal entry");
    this.directions[contest] = option;
  }

  private demandNext(number: number, earlier: number): void {
    demand(!this.next && number === earlier + 1, "U3", "the number is not the next, or papers have come");
  }

  private isPile(pile: Pile): boolean {
    const { box, contest, copies, marks } = pile;
    if (copies === 0 || !at(this.election.boxes, box).contests.includes(contest)) return false;
    if (isSpoiled(pile)) return true;
    const shape = at(this.election.shapes, contest);
    const known = marks.every((mark) => mark >= 1 && mark <= shape.options);
    return known && marks.length <= mostMarks(shape) && (isStv(shape.rule) ? distinct(marks) : rises(marks));
  }
}
