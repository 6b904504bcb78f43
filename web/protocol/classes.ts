/** The classes of member, and the ballot boxes that follow from them (classes.md). */
import { demand } from "./failure.ts";
import { at, sum } from "./lists.ts";
import { Layout, type Shape } from "./marks.ts";

/** A class as the manifest gives it. */
export interface ClassDescription {
  readonly id: string;
  readonly title: string;
  readonly weight: number;
  readonly open_votes?: boolean;
  readonly listed_as?: readonly (readonly string[])[];
}

/** What the division needs to know of a contest. */
interface Contest {
  readonly id: string;
  readonly classes?: readonly string[];
}

/** The contests that share one electorate and one weight. Contests and classes are indexes in the manifest. */
export interface Box {
  readonly index: number;
  readonly classes: readonly number[];
  readonly weight: number;
  readonly contests: readonly number[];
  /** How the marks of those contests make one paper. */
  readonly layout: Layout;
}

/** The members who have the same contests and the same weight. */
export interface Class {
  readonly index: number;
  /** The id and title are empty if the manifest names no classes. */
  readonly id: string;
  readonly title: string;
  readonly weight: number;
  /** Whether its members must be told that their votes may not be secret. */
  readonly openVotes: boolean;
  /** The indexes of the contests in which it may vote. */
  readonly contests: readonly number[];
  readonly boxes: readonly Box[];
  /** The number of elements in all the ciphertexts of a ballot. */
  readonly elements: number;
}

export interface Division {
  readonly classes: readonly Class[];
  readonly boxes: readonly Box[];
  /** That of the widest box, or 1 in a meeting, which has none. */
  readonly width: number;
}

const EVERYBODY: ClassDescription = { id: "", title: "", weight: 1 };

/** Makes check C2, and returns the indexes of the classes that may vote in a contest. */
function electorate(indexOf: ReadonlyMap<string, number>, { id, classes }: Contest): number[] {
  const indexes = classes?.map((each) => indexOf.get(each) ?? -1) ?? [...indexOf.values()];
  const rising = indexes.every((index, i) => index > (indexes[i - 1] ?? -1));
  demand(rising, "C2", `contest ${id} does not list known classes in the manifest's order`);
  return indexes;
}

export function newClass(
  { id, title, weight, open_votes = false }: ClassDescription,
  index: number,
  boxes: Box[],
): Class {
  const contests = boxes.flatMap((box) => box.contests).sort((a, b) => a - b);
  const elements = sum(boxes.map(({ layout }) => layout.width + 1));
  return { index, id, title, weight, openVotes: open_votes, contests, boxes, elements };
}

/** Works out the classes and boxes, and makes checks C1 to C4, except that each class has a contest. */
export function divide(
  manifest: { readonly classes?: readonly ClassDescription[]; readonly contests: readonly Contest[] },
  shapes: readonly Shape[],
): Division {
  const described = manifest.classes ?? [EVERYBODY];
  const indexOf = new Map(described.map(({ id }, index) => [id, index]));
  demand(indexOf.size === described.length, "C1", "two classes have the same id");
  const weightOf = (index: number) => at(described, index).weight;

  const groups = new Map<string, { classes: number[]; weight: number; contests: number[] }>();
  const held = described.map(() => ({ contests: 0, boxes: new Array<Box>() }));
  for (const [index, contest] of manifest.contests.entries()) {
    const byWeight = new Map<number, number[]>();
    for (const voter of electorate(indexOf, contest)) {
      demand(++at(held, voter).contests <= 100, "C3", "a class has more than 100 contests");
      const classes = byWeight.get(weightOf(voter)) ?? [];
      byWeight.set(weightOf(voter), classes);
      classes.push(voter);
    }
    for (const [weight, classes] of byWeight) {
      const group = groups.get(classes.join()) ?? { classes, weight, contests: [] };
      groups.set(classes.join(), group);
      group.contests.push(index);
    }
  }
  demand(groups.size <= 65535, "C4", "there would be too many boxes");
  const boxes = Array.from(groups.values(), (group, index): Box => {
    return { index, ...group, layout: new Layout(group.contests.map((contest) => at(shapes, contest))) };
  });
  for (const box of boxes) for (const voter of box.classes) at(held, voter).boxes.push(box);

  const classes = described.map((each, index) => newClass(each, index, at(held, index).boxes));
  const width = boxes.reduce((widest, { layout }) => Math.max(widest, layout.width), 1);
  demand(width <= 256 && classes.every(({ elements }) => elements <= 512), "C4", "a ballot would be too wide");
  return { classes, boxes, width };
}

/** Cuts the ciphertext of a class's ballot into one for each of its boxes. */
export function byBox({ boxes }: Class, ciphertext: Uint8Array): Uint8Array[] {
  let offset = 0;
  return boxes.map(({ layout }) => ciphertext.subarray(offset, (offset += 32 * (layout.width + 1))));
}
