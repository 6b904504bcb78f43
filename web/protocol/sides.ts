/** The rule that no organisation serves members both their claim and their cast (manifest.md, "Sides"). */

import type { CodePage } from "./codepages.ts";
import { demand } from "./failure.ts";
import { isClub } from "./hosts.ts";

interface Card {
  readonly name: string;
}

/** The parts of a manifest that the rule reads. */
type Manifest = Readonly<
  Record<"replicas" | "issuers" | "intakes" | "mixers", readonly Card[]> &
    Partial<Record<"ballots_only" | "claim_carriers" | "ballot_carriers", readonly string[]>> & {
      registrars: readonly Card[];
      code_pages?: readonly CodePage[];
    }
>;

/** Reports whether a device may ask anything of the replica or issuer that has a card. */
export function servesMembers({ ballots_only = [] }: Manifest, { name }: Card): boolean {
  return !ballots_only.includes(name);
}

/** Makes check M9. */
export function checkSides(manifest: Manifest): void {
  const { ballots_only = [], claim_carriers = [], ballot_carriers = [], replicas, issuers, intakes } = manifest;
  const serving = (cards: readonly Card[]) => cards.filter((card) => servesMembers(manifest, card));
  const names = (cards: readonly Card[]) => cards.map(({ name }) => name);
  for (const list of [ballots_only, claim_carriers, ballot_carriers]) {
    demand(new Set(list).size === list.length, "M9", "a name stands twice in one list of a side");
  }
  for (const name of ballots_only) {
    demand(names(intakes).includes(name), "M9", `ballots_only names ${name}, which runs no intake node`);
  }
  demand(serving(issuers).length > 0, "M9", "no issuer takes claims");
  const ballotSide = [...names(intakes), ...ballot_carriers];
  const codeSide = (manifest.code_pages ?? [])
    .flatMap((page) => [manifest.registrars[page.registrar]?.name, page.portal_owner])
    .filter((name) => name !== undefined);
  for (const name of [...names(serving([...replicas, ...issuers])), ...claim_carriers, ...codeSide]) {
    demand(isClub(manifest) || !ballotSide.includes(name), "M9", `${name} is on both sides`);
  }
}
