/** Checks the mix of one stack, from the ballots to their plaintexts (A9 to A13). */
import { hex } from "../protocol/bytes.ts";
import type { BlobName, Logged } from "../protocol/entry.ts";
import { partyName } from "../protocol/manifest.ts";
import type { MixedStack, Opened } from "./stack.ts";
import type { Candidate } from "./chain.ts";
import { plaintexts } from "./decryption.ts";
import { Fault } from "./fault.ts";
import { List } from "./list.ts";
import { inputOf, middleOf, partnerOf, type Shuffle } from "./mix.ts";
import { findOpenings } from "./openings.ts";
import { readShuffle, type Generators } from "./shuffle.ts";
import { blameSlices, openBySlices } from "./slices.ts";

function listNamed({ first, judge }: MixedStack, blob: BlobName): Promise<List> {
  return hex(blob.digest) === hex(first.digest) ? Promise.resolve(first) : judge.list(blob);
}

async function readCandidate(stack: MixedStack, generators: Generators, entry: Logged<Shuffle>): Promise<Candidate> {
  const { election } = stack.log;
  const { box, parts } = stack.entries;
  const role = partnerOf(election, entry);
  const partner = role && "salt" in entry ? { role, salt: entry.salt } : undefined;
  const input = role
    ? new List(middleOf(stack.log.election, entry).digest, new Uint8Array())
    : await listNamed(stack, inputOf(entry));
  const output = await listNamed(stack, role === "first" ? inputOf(entry) : entry.output);
  const statement = {
    ...{ ...stack.setting, form: election.rules.shuffleForm, box, parts: election.rules.stacks ? parts : undefined },
    ...{ prover: partyName(entry.role, entry.party), position: entry.position, m: entry.m, input, output, partner },
  };
  const proof = readShuffle(generators, statement, (await stack.judge.list(entry.proof)).bytes);
  return { entry, proof, output: role === "first" ? undefined : output, alone: role ? undefined : { output } };
}

/** Returns all that a shuffle's proof is about. Its number is no part of that. */
function claimOf(entry: Shuffle): string {
  const { role, party, position, m, input, output, proof } = entry;
  const bytes = [input, output.digest, proof.digest, ...("salt" in entry ? [entry.salt] : [])];
  return [role, party, position, m, proof.rows, ...bytes.map(hex)].join();
}

/** Returns the valid shuffles. One that is logged again shares its first verdict, and adds nothing to the chain. */
async function checkEachClaimOnce(
  stack: MixedStack,
  generators: Generators,
  shuffles: readonly Logged<Shuffle>[],
): Promise<Candidate[]> {
  const firsts = new Map<string, Logged<Shuffle>>();
  for (const entry of shuffles) firsts.set(claimOf(entry), firsts.get(claimOf(entry)) ?? entry);
  const valid = await stack.judge.valid([...firsts.values()], (entry) => readCandidate(stack, generators, entry));
  for (const entry of shuffles) stack.judge.rejectLike(entry, firsts.get(claimOf(entry)) ?? entry);
  return valid;
}

/** Makes some partners' middle checks, and marks those that pass. */
async function checkMiddles(stack: MixedStack, partners: readonly Candidate[]): Promise<void> {
  const entries = partners.map((candidate) => ({ ...candidate.entry, candidate }));
  const passed = await stack.judge.valid(entries, async (entry) => {
    const middle = await listNamed(stack, middleOf(stack.log.election, entry));
    return { middle, proof: entry.candidate.proof.ofInput(middle) };
  });
  for (const { entry, middle } of passed) entry.candidate.alone = { output: entry.candidate.output ?? middle };
}

/** Checks every shuffle whose lists are in the record, and builds the chain from the valid ones. */
export async function checkShuffles(stack: MixedStack, generators: Generators): Promise<void> {
  const { first, log, chain } = stack;
  const { shuffles, middleLists } = stack.entries;
  const outputs = shuffles.filter((entry) => partnerOf(log.election, entry) !== "first").map(({ output }) => output);
  const held = new Set(
    [first, ...outputs, ...middleLists.map(({ middle }) => middle)].map(({ digest }) => hex(digest)),
  );
  const known = shuffles.filter((entry) => held.has(hex(entry.input)) || partnerOf(log.election, entry) === "second");
  const valid = await checkEachClaimOnce(stack, generators, known);
  const withMiddles = valid.filter(
    ({ entry, alone }) => !alone && held.has(hex(middleOf(stack.log.election, entry).digest)),
  );
  await checkMiddles(stack, withMiddles);
  const events = [
    ...valid.map((candidate) => ({ entry: candidate.entry, apply: () => chain.addShuffle(candidate) })),
    ...middleLists.map((entry) => ({ entry, apply: () => chain.publish(entry.middle.digest) })),
    ...log.mix.votes.map((entry) => ({ entry, apply: () => chain.addVote(entry) })),
  ];
  for (const { apply } of events.sort((a, b) => a.entry.index - b.entry.index)) apply();
}

/** Checks each partner alone, if its middle list is there. It returns the links that have not passed alone. */
export async function checkEveryLink(stack: MixedStack): Promise<Logged<Shuffle>[]> {
  const { links, candidates } = stack.chain;
  const partners: Candidate[] = [];
  for (const each of candidates)
    if (!each.alone && (await stack.judge.record.has(middleOf(stack.log.election, each.entry)))) partners.push(each);
  await checkMiddles(stack, partners);
  return links.filter(({ alone }) => !alone).map(({ entry }) => entry);
}

/** Checks the slices and the full decryptions of the last list. It returns a fault of A13 if neither opens it. */
export async function open(stack: MixedStack): Promise<Opened | Fault> {
  const digests = stack.ofLastList(stack.entries.digests);
  const [sliced, { openings, missing }] = await Promise.all([openBySlices(stack), findOpenings(stack)]);
  if (missing.length > 0) return sliced ?? new Fault("A13", missing.join(", "), "a valid decryption is missing");
  const { batch } = stack.judge;
  const lots = openings.map((opening) => ({ ...opening, shares: opening.lot }));
  const opened = sliced ?? {
    papers: await plaintexts(batch, stack.setting.key, stack.last, openings),
    lot: await plaintexts(batch, stack.setting.key, stack.lot, lots),
  };
  blameSlices(stack, digests, openings, opened.papers);
  return opened;
}
