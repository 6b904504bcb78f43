/** Finds the full decryptions that count for one stack (checker.md and custodians.md). */
import type { Logged } from "../protocol/entry.ts";
import { at } from "../protocol/lists.ts";
import { partyName } from "../protocol/manifest.ts";
import type { MixedStack } from "./stack.ts";
import { allOf } from "./batch.ts";
import { readDecryption, readRowShares, type Part } from "./decryption.ts";
import { HOLDER_ROLES, type HolderRole } from "./escrow.ts";
import type { List } from "./list.ts";
import { subject, type Decryption } from "./mix.ts";

/** A valid decryption: its shares of the last list, and of the lot's ciphertext. */
export interface Opening extends Part {
  readonly entry: Logged<Decryption>;
  readonly lot: List;
}

function validOpenings(stack: MixedStack, entries: readonly Logged<Decryption>[]): Promise<Opening[]> {
  return stack.judge.valid(entries, async (entry) => {
    const { role, party } = entry;
    const decrypter = stack.decrypter(role, party, subject(entry));
    const shares = await stack.judge.list(entry.shares);
    const lot = readRowShares("A11", decrypter, stack.lot, entry.lot);
    const proof = allOf(lot.proof, readDecryption({ ...decrypter, list: stack.last, shares }, entry.proof));
    return { coefficient: 1n, keys: decrypter.keys, shares, lot: lot.shares, proof };
  });
}

/** Returns each mixer's first valid decryption. Each round tries the next one of every mixer that still has none. */
async function ownOpenings(stack: MixedStack, entries: readonly Logged<Decryption>[]): Promise<Opening[]> {
  if (entries.length === 0) return [];
  const round = entries.filter((entry) => entry === entries.find(({ party }) => party === entry.party));
  const valid = await validOpenings(stack, round);
  const later = entries.filter(
    (each) => !round.includes(each) && !valid.some(({ entry }) => entry.party === each.party),
  );
  return [...valid, ...(await ownOpenings(stack, later))];
}

/** Returns a threshold of holders' decryptions, whose shares add up to their part of a mixer's, or else who is missing. */
async function heldOpenings(
  stack: MixedStack,
  mixer: number,
  role: HolderRole,
  entries: readonly Logged<Decryption>[],
) {
  const { escrow } = stack.log;
  const valid: Opening[] = [];
  const counts = (party: number) => valid.some(({ entry }) => entry.party === party);
  for (const entry of entries) {
    if (valid.length < escrow.threshold[role] && !counts(entry.party))
      valid.push(...(await validOpenings(stack, [entry])));
  }
  const holders = escrow.holders(mixer, role);
  if (valid.length < escrow.threshold[role]) {
    return { openings: [], missing: holders.filter((party) => !counts(party)).map((party) => partyName(role, party)) };
  }
  const numbers = valid.map(({ entry }) => holders.indexOf(entry.party) + 1);
  const coefficient = (i: number) => stack.setting.group.scalars.lagrange(at(numbers, i), numbers);
  return { openings: valid.map((opening, i) => ({ ...opening, coefficient: coefficient(i) })), missing: [] };
}

/** Returns the decryptions that count, and the parties without whose decryptions those do not open the stack. */
export async function findOpenings(stack: MixedStack): Promise<{ openings: Opening[]; missing: string[] }> {
  const { election, escrow } = stack.log;
  const entries = stack.ofLastList(stack.entries.decryptions);
  const own = await ownOpenings(
    stack,
    entries.filter(({ kind }) => kind === "decryption"),
  );
  const [openings, missing] = [[...own], new Set<string>()];
  for (const mixer of election.cards.mixer.keys()) {
    if (own.some(({ entry }) => entry.party === mixer)) continue;
    if (!escrow.lost.has(mixer)) missing.add(partyName("mixer", mixer));
    for (const role of escrow.lost.has(mixer) ? HOLDER_ROLES : []) {
      const held = entries.filter(
        (entry) => entry.kind !== "decryption" && entry.lost === mixer && entry.role === role,
      );
      const found = await heldOpenings(stack, mixer, role, held);
      openings.push(...found.openings);
      for (const holder of found.missing) missing.add(holder);
    }
  }
  return { openings, missing: [...missing] };
}
