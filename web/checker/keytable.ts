/** The table of keys that the issuers make together (classes.md, C10, C11 and C13). */
import { equalBytes, join } from "../protocol/bytes.ts";
import { keyBatchSize, type Entry } from "../protocol/entry.ts";
import { demand, required } from "../protocol/failure.ts";
import { decodeProper, type Point } from "../protocol/group.ts";
import { at, generate } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import { leafHash, treeRoot } from "../protocol/merkle.ts";

/** Returns the value at 0 of the polynomial of least degree that has some values at 1, 2 and so on. */
function valueAtZero(values: readonly Point[]): Point {
  const [first, rest] = [at(values, 0), values.slice(1)];
  if (rest.length === 0) return first;
  return first.add(valueAtZero(rest.map((value, i) => at(values, i).subtract(value))));
}

export class KeyTable {
  private readonly batches: { deals: number; shares: (readonly Uint8Array[])[]; published: number }[];
  private table?: { readonly joint: readonly Point[]; readonly root: Uint8Array };

  constructor(private readonly election: Election) {
    const count = Math.ceil(election.classes.length / keyBatchSize(election));
    this.batches = generate(count, () => ({ deals: 0, shares: [], published: 0 }));
  }

  deal({ batch }: Entry<"batch-deal">): void {
    at(this.batches, batch).deals++;
  }

  publish({ party, batch, keys }: Entry<"public-shares">): void {
    const held = at(this.batches, batch);
    demand(held.deals === this.election.cards.issuer.length, "C13", "not every issuer has dealt");
    held.shares[party] = keys.map((key) => key.slice());
    held.published++;
  }

  /** Returns each class's joint key. */
  confirm({ root }: Entry<"table-confirm">): readonly Point[] {
    const complete = this.batches.every(({ published }) => published === this.election.cards.issuer.length);
    demand(complete, "C10", "not every issuer has published its shares");
    this.table ??= this.make();
    demand(equalBytes(root, this.table.root), "C11", "this is not the table that the public shares give");
    return this.table.joint;
  }

  private make() {
    const { classes, suite, manifest } = this.election;
    const size = keyBatchSize(this.election);
    const decode = (key: Uint8Array) => required(decodeProper(suite.g2, key), "C11", "a public share does not decode");
    const rows = classes.map(({ index }) => {
      const shares = at(this.batches, Math.floor(index / size)).shares.map((keys) => at(keys, index % size));
      const joint = valueAtZero(shares.slice(0, manifest.issuer_threshold).map(decode));
      demand(!joint.is0(), "C11", "a joint key is the identity");
      return { joint, leaf: leafHash(join([joint.toBytes(), ...shares])) };
    });
    return { joint: rows.map(({ joint }) => joint), root: treeRoot(rows.map(({ leaf }) => leaf)) };
  }
}
