/** Checks the slices of a stack's plaintexts, and names who spoiled them (slices.md). */
import { equalBytes, join, split } from "../protocol/bytes.ts";
import { rowsPerChunk } from "../protocol/entry.ts";
import { Failure, required } from "../protocol/failure.ts";
import { decodeAll } from "../protocol/group.ts";
import { at, generate } from "../protocol/lists.ts";
import { Transcript, weights } from "../protocol/transcript.ts";
import type { MixedStack, Opened } from "./stack.ts";
import { allOf } from "./batch.ts";
import { plaintexts, readRowShares, rowOf } from "./decryption.ts";
import { List } from "./list.ts";
import { sliceNumber, type StackEntries } from "./mix.ts";
import type { Opening } from "./openings.ts";
import { listOf } from "./record.ts";

/** Cuts rows of plaintexts into the chunks of a blob. */
function chunksOf(bytes: Uint8Array, width: number): Uint8Array[] {
  return split(bytes, 32 * width * rowsPerChunk(32 * width));
}

/** Puts the chunks that were dealt out to the slices back in their order. */
function gather(slices: readonly List[], width: number): List {
  const dealt = slices.map(({ bytes }) => chunksOf(bytes, width));
  const chunks = generate(dealt.flat().length, (i) => at(at(dealt, i % dealt.length), Math.floor(i / dealt.length)));
  return Object.assign(new List(new Uint8Array(), join(chunks)), { decodes: slices.every(({ decodes }) => decodes) });
}

/** Makes checks D7, A30, A11 and D8. If the slices hold, it returns the plaintexts that they give. */
export async function openBySlices(stack: MixedStack): Promise<Opened | undefined> {
  const { judge, last, entries, log } = stack;
  const { election, group, key, count } = stack.setting;
  const [mixers, width] = [log.election.cards.mixer.length, key.length];
  if (entries.slices.length < mixers) return undefined;
  const ordered = entries.slices.toSorted((a, b) => sliceNumber(a, mixers) - sliceNumber(b, mixers));
  const slices = await judge.valid(ordered, async (entry) => {
    const list = await judge.list(entry.plaintexts);
    return { list, proof: { lists: [{ list, check: "D7" }], equations: [] } };
  });
  if (slices.length < mixers || entries.sliceProofs.length < mixers) return undefined;

  const transcript = Transcript.start("hustings/slices/1", election).append("count", count).append("list", last.digest);
  for (const { list } of slices) transcript.append("slice", list.digest);
  const scalars = weights(transcript.digest("weights"), count);
  const base = required(await judge.batch.sum([{ list: last, component: 0, scalars }]), "D2", "the list is malformed");
  const row = rowOf(base, width);
  const proofs = await judge.valid(entries.sliceProofs, ({ party, sum, lot }) => {
    const decrypter = stack.decrypter("mixer", party, party);
    const [ofSum, ofLot] = [readRowShares("A30", decrypter, row, sum), readRowShares("A11", decrypter, stack.lot, lot)];
    const sums = decodeAll(group, ofSum.shares.bytes, width, "A30");
    return {
      coefficient: 1n,
      keys: decrypter.keys,
      shares: ofLot.shares,
      sums,
      proof: allOf(ofSum.proof, ofLot.proof),
    };
  });
  if (proofs.length < mixers) return undefined;

  const claimed = gather(
    slices.map(({ list }) => list),
    width,
  );
  const negated = scalars.map((scalar) => -scalar);
  const equations = generate(width, (c) => ({
    check: "D8",
    message: "the slices are not the plaintexts",
    terms: proofs.map(({ sums }) => [-1n, at(sums, c)] as const),
    columns: [
      { list: last, component: c + 1, scalars },
      { list: claimed, component: c, scalars: negated },
    ],
  }));
  const [failure] = await judge.batch.failures([{ lists: [], equations }]);
  return failure ? undefined : { papers: claimed.bytes, lot: await plaintexts(judge.batch, key, stack.lot, proofs) };
}

/** Makes checks A31 and A32, given the digests that pass A10, decryptions that open the stack, and its plaintexts. */
export function blameSlices(
  stack: MixedStack,
  digests: StackEntries["digests"],
  openings: readonly Opening[],
  papers: Uint8Array,
) {
  const [mixers, width] = [stack.log.election.cards.mixer.length, stack.setting.key.length];
  let honest = 0;
  for (const digest of digests) {
    const own = openings.find(({ entry }) => entry.kind === "decryption" && entry.party === digest.party);
    if (own && equalBytes(own.shares.digest, digest.digest)) honest++;
    else if (own) stack.judge.reject(digest, new Failure("A31", "it names other shares than the mixer's decryption"));
  }
  if (honest < mixers) return;
  const chunks = chunksOf(papers, width);
  for (const slice of stack.entries.slices) {
    const own = chunks.filter((_, i) => i % mixers === sliceNumber(slice, mixers));
    if (!equalBytes(listOf(own, 32 * width).digest, slice.plaintexts.digest)) {
      stack.judge.reject(slice, new Failure("A32", "it is not that slice of the plaintexts"));
    }
  }
}
